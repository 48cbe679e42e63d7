# 361. A live node was not replaced beside a slow voter

Status: fixed
Found by: the tester of the core, from reading

**How it showed.** In the simulation, one voter kept pace a second behind under load. The replacement of the other follower had not ended after 60 s.
On the real programs, with the load and the slow disk of 326, `replace` gave up after 20 s.

**Cause.** That of 326: the old node is demoted only if both other voters are caught up.

**Fix.** Once the new node has caught up, the slow voter is demoted first, and the new node takes its vote. Then the old node is demoted, and the slow
one votes again. Each step is a demotion or a promotion of one node, which the model has. Each demotion leaves two voters that are caught up, as before.

**Test.** `progress::a_live_node_is_replaced_beside_a_voter_that_keeps_pace_a_second_behind`, which also allows no pause of 100 ms, and
`that_voter_can_be_lost_at_any_step_of_the_replacement`. Without the fix the replacement did not end. With the first attempt in its place, commits
paused for 2 s in the one and stopped in the other. On the real programs `replace` ended, with no confirmed put lost, and 378's reproduction held, twice each.
A new storm cuts some node's power during these steps: 1,000 seeds passed, with 639 such replacements.

**What failed.** First, a voter that kept pace was counted as good during a replacement. For some seconds the partition then rested on the slow voter,
and its death needed a forced recovery (378), so that was undone. One joint step from the old voters to the new was not tried: it has four voters.

**Cost.** Such a replacement has two voters twice, for a round trip or two each, where a plain one has them once.
