# 1737. A message outlived its timer by the length of an outage

Status: fixed
Found by: the tester of the stated limits

**How it showed.** All three copies were killed for 20 s on machines that stayed up. A message was then read until 20 s after its deadline.

**Cause.** An open went on from the last batch's time. Ages count a pause only for commits that the last checkpoint has.

**Fix.** Each copy writes a reading of the clock and of its machine's to the file `clock`: at a line's first timed batch, and every 10 s of batches. It needs no sync, since it counts only in the same boot. An open whose log ends in that line counts on from it, under the same guards as ages: the wall clock must agree, and the kernel must have seen the manifest written.
A checkpoint at the clock's start was weighed, but a kill may come first. A reading in each record would change the format.

**Not built.** If the machines of all copies boot, another partition or the catalogue could tell how long that took. That needs each pair to keep readings of one another.

**Test.** `an_outage_counts_unless_the_machine_has_booted_since`, and wrong/message-outlives-its-timer-by-an-outage.

**Cost.** One small write in the order stage every 10 s, once the clock runs.

The case of a boot is [bug 1997](1997-timer-is-late-after-all-its-machines-boot.md).
