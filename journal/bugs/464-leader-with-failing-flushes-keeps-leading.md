# 464. A leader whose flushes failed kept leading, and its partition crawled

Status: fixed
Found by: the tester of the core
Last fix tried by: the tester of replication's fixes, who ran it

**How it showed.** With the leader's `tables` made immutable, 500 puts took 8 s in place of 0.15 s, beside two sound followers. `cluster status` listed no problem.
5e87bd0 does the same.

**Cause.** A failed flush was only tried again, and the store told its replica nothing. The crawl let a batch through each second, so the leader never seemed stuck.

**Fix.** While flushes count as failing (474), each change tells the replica, as a full disk and failing checkpoints do. It then hands over, before it has to refuse anything.
As a follower it falls behind, and `cluster status` names it as stalled.

**Test.** `flushes::a_leader_whose_flushes_fail_gives_way_before_it_refuses_anything`, which fails without the fix. `stuck/leader-with-failing-flushes-keeps-leading` held twice.

**What failed.** Nothing was tried before this.

**Cost.** One failed flush of a large log can cost a handover, though its next try would have worked.
