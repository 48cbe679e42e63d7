# 361. A live node is not replaced beside a slow voter

Status: fixed
Found by: the tester of the core, from reading

**How it showed.** One voter kept pace a second behind under load, and `replace` of the other follower gave up.

**Cause.** Voters changed one at a time, and so passed through two. The old node was demoted only if both others were caught up. Even then, the loss of either needed an operator for a moment.

**Fix.** The new node takes the old one's vote in one joint step: [a swap](../replication/swaps.md). It needs only that all keep pace.

**Test.** `progress::a_live_node_is_replaced_beside_a_voter_that_keeps_pace_a_second_behind`, `progress::any_one_node_can_be_lost_at_any_step_of_a_replacement`, and `stuck/replace-never-ends-beside-a-slow-voter`.

**What failed.** Two earlier fixes made `replace` end, and were undone. To count the slow voter as good rested the partition on it (378). To demote it first rested it on the old node (428).

**Cost.** While a swap lasts, a restart of two voters needs all four nodes.
