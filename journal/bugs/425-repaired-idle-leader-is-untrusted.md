# 425. The repaired leader of a quiet partition still lost its trust

Status: fixed
Found by: the tester of replication's newest fixes

**How it showed.** A damaged leader handed over, and was repaired while no commits flowed. If the third node died during the fetch, there was no leader
until it came back, in 9 runs of 9.

**Cause.** An image ends at the last returned commit, or at a later checkpoint. So it lacked the new leader's first entry, and the node came back with a
shorter log, which ends its trust (383).

**Fix.** If the log ends in an entry with no commit, a repair waits until the damage is 5 s old. An idle store has made a checkpoint by then.

**Test.** `fetches::and_the_repaired_leader_of_a_quiet_partition`: without the fix no commit came. The reproduction held three times of three.

**Cost.** Such a repair begins up to 5 s later. From reading, a node still comes back untrusted if the last commit was never returned, or if an election
or a change of members falls in the last 2 s of that wait. The partition then needs its third node, as it did before 383.
