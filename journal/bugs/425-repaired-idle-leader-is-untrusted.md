# 425. The repaired leader of a quiet partition still lost its trust

Status: fixed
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

**A last commit that was never returned** was in no checkpoint, so the image was still short. [A checkpoint now passes a root that was not returned](../commits/unreturned.md), and an image
is then taken of that checkpoint. `and_one_that_was_repaired_after_a_commit_that_was_never_returned` was an expected failure until then.

**What failed.** From reading, an election late in the wait was thought to do the same. It does not, since a new leader begins the 5 s again. With a handover
0.1 to 4.6 s into the wait, the node kept its trust in 21 simulated runs of 21.
