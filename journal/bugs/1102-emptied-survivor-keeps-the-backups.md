# 1102. An emptied survivor's recovery keeps the backups

Status: fixed
Found by: the tester of the fixes of recoveries

**How it showed.** As 1063, but the survivor was emptied and filled again at its address. Three healthy members made no backup, and `restore` gave the survivor's older root.

**Cause.** Only its leader's replacement showed a recovery to be abandoned.

**Tried and taken back.** A node that served in an earlier era than a recovery that it had led took the place over. But old snapshots of a finished recovery's machines look the same, and they took the backups in silence.

**Fix.** Such a node no longer decides which it is. Once the recovery's lease has stood still for two periods, it backs up to `fork-N`, and restores refuse until the operator chooses. At first it took the place if it had all of the newest backup, which caused 1202.

**Wrong guess.** That a fix must prove that the recovery never had a second voter. With `--one-copy` it saves commits without one, and its backup may be their only copy.

**Test.** `a_partition_that_has_all_the_commits_of_an_emptied_survivor_forks_the_place` and `one_that_lacks_a_commit_of_an_emptied_survivor_forks_the_place`.
Scripts: lose/emptied-survivor-keeps-the-backups, lose/old-disks-take-the-backups-from-a-finished-recovery.

**Cost.** Two more periods with no backup. Old disks that run with a quorum for that long, while the recovered partition is down, fork its place.
