# 1212. REGRESSION of 1196 (8523d3e7): the cluster's own move fills its source's disk, and slows the groups that stay

Status: open
Found by: the tester of the fixes of fixes

It is a regression against 5b1bdb6f, which sealed the range instead, for 52 s in one run. cec19030 has the fault too, so the fix brought an older one back.

**Promise.** P39 (`--history` bounds history), P311 ("History shrinks to nothing before that, and readers' pins are ended"). 1200 says only that such a move does not end, and that the range is served.
**Trigger.** Balancing is on. One key of 200 kB is overwritten faster than the target (syncs of 100 ms) can copy. No fault, and no operator's move. The source has 400 MiB, `--history 8MiB`, and under 1 MB of data.
**Seen.** In 15 s the source has 24 MiB free, and stays so. A group that is not moving falls from 54 commits in 3 s to 8 or 9, 2 of 2. The busy group fell from 150 a second to 10. `control` and 5b1bdb6f (2 of 2) keep their pace, with about 340 MiB free. No commit failed in the run that counted errors.
`cluster status` names only the target's slow disk. In one run, `cluster retire` of that target had not returned after 50 s (5b1bdb6f: 5.5 s). With the busy key outside the first move, the controller later moved a range with the same effect, so no timing is needed.
**Cause, by reading.** `keep_for_mover` pins history without limit while the mover reads every 10 s, and a low disk does not end that pin. Nothing cancels a balancing move any more.
**To try.** End the pin, and so the move, when the source's disk is low. Cancel an automatic move that keeps falling behind.

Expected to fail: stuck/balancing-move-fills-its-sources-disk
