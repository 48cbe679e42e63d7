# 1781. A retirement never ends if one of its partition's machines is dead

Status: fixed
Found by: the tester of the pool

**Trigger.** One machine of a partition has died, with no spare. The operator retires that partition.

**How it showed.** 3 of 3. The command says `emptied`, and exits with 0. With three seconds of history, the other two nodes still run a minute later, and have not purged. The partition stays in the map, and the cluster stays degraded. `cluster status` does not say what the retirement waits for. The control holds.

**Cause.** The controller wanted to know that the backups have the partition's last commit. It asked what is *secured*, which is nothing unless every member answers.

**Fix.** It asks only what is backed up, by a call that is new in level 6. The partition is empty by then, and each of its ranges is on every copy of its new home. `cluster status` says what an emptied partition waits for: its moves' linger, its history, or its last backup.

**A first form** asked that at once, and the script of bug 1226 then failed. A node purges its store only if it runs when its partition is removed, so one that was just restarting would have kept its files. The removal now waits 25 s for such a node.
One that is down for longer keeps them, and says on its return that it must be emptied. To have it delete a store that still has ranges, on the map's word alone, was judged the greater risk.

**Test.** `stuck/retirement-never-ends-with-a-dead-node`.

**Cost.** None. While a node of 0.6.0 is in the cluster, the old question is asked.
