# 425. The repaired leader of a quiet partition still lost its trust

Status: partly fixed
Found by: the tester of replication's newest fixes
Last fix tried by: the tester of the last fixes, who ran it, in a case that the unfixed code passes too

**How it showed.** A damaged leader handed over, and was repaired while no commits flowed. If the third node died during the fetch, there was no leader
until it came back, in 9 runs of 9.

**Cause.** An image ends at the last returned commit, or at a later checkpoint. So it lacked the new leader's first entry, and the node came back with a
shorter log, which ends its trust (383).

**Fix.** If the log ends in an entry with no commit, a repair waits until the damage is 5 s old. An idle store has made a checkpoint by then. It also waits
5 s after a change of members, such as the promotion that it waited for, which the first fix left out.

**Test.** `fetches::and_the_repaired_leader_of_a_quiet_partition`: without the fix no commit came. The reproduction held three times of three.
`and_one_whose_repair_had_waited_for_a_third_voter` was an expected failure until the second wait was added.

**Cost.** Such a repair begins up to 5 s later.

**What is left.** No checkpoint covers a last commit that was never returned. So the image is still short, the node comes back untrusted, and the partition
needs its third node, as it did before 383. In the simulator that left no leader on 4 seeds of 4. With an empty commit first, the node kept its trust. It was not
tried on the real programs, and no fix was built. A repair that waited for a client's commit might wait for ever, which leaves a damaged copy. The node's own
commit would break promise 3. And a node that kept its trust with a shorter log would have forgotten an entry that it acknowledged.

**What failed.** From reading, an election late in the wait was thought to do the same. It does not, since a new leader begins the 5 s again. With a handover
0.1 to 4.6 s into the wait, the node kept its trust in 21 simulated runs of 21.

Known issue: if a node of a quiet partition is repaired while the last commit has never been returned (its leader died first), it comes back untrusted. If another node goes down during that repair, there is no leader until it is back. Start that node.

Expected to fail: testing/cluster-sim/tests/cluster/fetches.rs::and_one_that_was_repaired_after_a_commit_that_was_never_returned
