# 1170. Growth that lost both new nodes blocks every spare

Status: fixed
Found by: the tester of the tables and growth

**Promise.** P148: a missing node is replaced by a spare of its zone. This was a lead in leads.md.

**Trigger.** Both new nodes of a growth are lost, and the partition takes a few commits a second. Later another partition loses one of three nodes. Spares wait in all three zones, with `--replace-after 5s`.

**How it showed.** 3 of 3, and once more with new nodes that were really fetching: one spare catches up and "does not vote yet". 60 s later neither the second learner nor the other partition's node is replaced. Control (no commits), 1 of 1: all three are replaced.

**Cause, by reading.** `Membership::to_promote` waits for two ready learners. `Look::assign` (crates/groups/src/control/spares.rs) allows one duty in a partition, and one in a cluster of under 100. `Look::review` ends a duty only at a vote or a stall, and `Found::next` takes each new commit for progress. So it never ends.

**Fix.** In a partition with one voter, a spare's duty ends once it has caught up.

**Test.** `a_growth_that_lost_both_new_nodes_gets_a_second_spare_once_the_first_has_caught_up`, and `stuck/growth-that-lost-both-new-nodes-blocks-every-spare`.

**Cost.** None.
