# 361. A live node is not replaced beside a slow voter

Status: open
Found by: the tester of the core, from reading

**How it showed.** In the simulation, one voter kept pace a second behind under load. The replacement of the other follower had not ended after 60 s.
On the real programs, with the load and the slow disk of 326, `replace` gave up after 20 s.

**Cause.** That of 326: the old node is demoted only if both other voters are caught up.

**What failed.** Two fixes were built, and each made `replace` end. Both were undone, since a forced recovery is worse than waiting.

- A voter that kept pace was counted as good. For some seconds the partition then rested on the slow voter, and its death needed a forced recovery (378).
- The slow voter was demoted first, so that the new node took its vote, and it took the old node's. For a moment the partition then rested on the old
  node, which is the likeliest to go (428).

Any way that changes one voter at a time passes through two voters. Left to try: one joint step from the old voters to the new. That has four voters, and
the model, the rule on room and the rules of elections all assume three at most.

Under today's rule of trust, that step can lose a commit. This was found by reasoning, and no model has run it. Let L and S stay, and N replace O. O bids in the joint step, and N votes for it and comes back with an older disk.
L and S, who have not heard O, vouch for N. S and N commit the last step and more. L's vote and N's old one then elect O without those. So vouching would have to ask all four, and a dead O would stop it.

To hold commits back until the slow voter has caught up is 378 again: the partition would rest on it for three of its writes.

Known issue: while one voter's disk is so slow that it only keeps pace, `replace` of another live node does not end under load. Replace the slow node first, or pause the load.

Expected to fail: testing/cluster-sim/tests/cluster/progress.rs::a_live_node_is_replaced_beside_a_voter_that_keeps_pace_a_second_behind
