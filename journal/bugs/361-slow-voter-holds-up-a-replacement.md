# 361. A live node is not replaced beside a slow voter

Status: open
Found by: the tester of the core, from reading

**How it showed.** In the simulation, one voter kept pace a second behind under load. The replacement of the other follower had not ended after 60 s.
On the real programs, with the load and the slow disk of 326, `replace` gave up after 20 s.

**Cause.** That of 326: the old node is demoted only if both other voters are caught up.

**What failed.** During a replacement, a voter that kept pace was counted as good. `replace` then ended in 5 s. But for some seconds the partition rested
on the slow voter, and its death then needed a forced recovery (378). That is worse than waiting, so it was undone. Left to try: one joint step from the old
voters to the new, which the model must then cover.

Known issue: while one voter's disk is so slow that it only keeps pace, `replace` of another live node does not end under load. Replace the slow node first, or pause the load.

Expected to fail: testing/cluster-sim/tests/cluster/progress.rs::a_live_node_is_replaced_beside_a_voter_that_keeps_pace_a_second_behind
