# 1212. REGRESSION of 1196 (8523d3e7): the cluster's own move fills its source's disk, and slows the groups that stay

Status: fixed
Found by: the tester of the fixes of fixes

It is a regression against 5b1bdb6f, which sealed the range instead, for 52 s in one run. cec19030 has the fault too, so the fix brought an older one back.

**Promise.** P39 (`--history` bounds history), P311 ("History shrinks to nothing before that, and readers' pins are ended"). 1200 says only that such a move does not end, and that the range is served.
**Trigger.** Balancing is on. One key of 200 kB is overwritten faster than the target (syncs of 100 ms) can copy. No fault, and no operator's move. The source has 400 MiB, `--history 8MiB`, and under 1 MB of data.
**Seen.** In 15 s the source has 24 MiB free, and stays so. A group that is not moving falls from 54 commits in 3 s to 8 or 9, 2 of 2. The busy group fell from 150 a second to 10. `control` and 5b1bdb6f (2 of 2) keep their pace, with about 340 MiB free. No commit failed in the run that counted errors.
`cluster status` names only the target's slow disk. In one run, `cluster retire` of that target had not returned after 50 s (5b1bdb6f: 5.5 s). With the busy key outside the first move, the controller later moved a range with the same effect, so no timing is needed.
**Cause, by reading.** `keep_for_mover` pins history without limit while the mover reads every 10 s, and a low disk does not end that pin. Nothing cancels a balancing move any more.

**Fix.** History that only a mover needs is kept up to a tenth of the disk, or half of the floor on a low disk. The mover's own segment does not count, since it may have read nearly all of it.
A mover that loses its history cancels its move and says so, as does one that keeps falling behind (1200). The controller logs the cause, and tries again at doubling intervals.

**Not chosen.** To keep nothing on a low disk. A full source must still give ranges away.

**Test.** `history::a_mover_holds_a_tenth_of_its_sources_disk_and_little_of_a_low_one`. The script holds, with 338 MiB free.

**The script was wrong too.** With the first move ended, the controller gave the bystander's range to the slow partition, where it saved 12 commits in 3 s.
The script now measures a group that is still at the source. The code before the fix fails it as before.

**Cost.** A burst of over a tenth of the source's disk now cancels a move that would have caught up.
