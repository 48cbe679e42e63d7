# 1742. A takeover printed a `seq` that it did not keep

Status: fixed
Found by: the tester of regions

**How it showed.** The standby that one run had asked died. A second run went on from a shorter log. The first exited 0, and printed the dead node's `seq`.

**Cause.** The command printed what it had asked for, if the partition had any later era.

**Fix.** A takeover's entry records the commit that it went on from, and the command prints that, as the leader has it. So a rerun prints it too. `complete_until` is given only if that is the very log that this run measured.
Any other forced recovery clears the record, since its `seq`s may be ones that the takeover gave up.

**Test.** `a_takeover_prints_only_what_its_partition_says_that_it_went_on_from`, and `standbys_that_are_being_replaced_take_over_and_all_know_from_which_commit`.

**Cost.** A membership after a takeover has about 40 more bytes at its end, which 0.6.0 passes over and drops. A takeover by nodes of 0.6.0 prints `null`, and its `seq` is only in the command's log.
