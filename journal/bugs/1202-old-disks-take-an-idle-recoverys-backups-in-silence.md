# 1202. Old disks take a finished recovery's backups in silence (a regression of 1102, 2e4d8288)

Status: open
Found by: the tester of the fixes of backups

**Promise.** P229: a recovered partition's "old nodes never take the job back". backup.md excepts only a recovery that was abandoned, and this one was finished.

**Trigger.** A forced recovery is finished and backed up, and no later commit is in a backup. Its three machines then boot from snapshots from before the recovery. There is no catalogue.

**Seen.** The old disks take the place over. `cluster status` has no problem, there is no fork, and `restore` gives their stray commit.
Once the right disks are back, they regain the place, also in silence. `restore --at` that stretch still exits 0 with the stray commit, which the real partition never had.
3 of 3, and the control held. On cec19030 (2 of 2) no restore gave it, and status said "has a backup from after this partition was recovered", which was its only sign of the wrong disks. No backed-up commit is lost.

**Cause.** `backup_rival` takes over if the store passed through the newest backup's root. A recovery's first backup has the root that the survivor had before it, so its old disk passes.
`claim_against` does not ask whether the recovery ever had a second voter. A lease whose holder or map shows one could only be forked, or refused.

Expected to fail: promise/old-disks-take-an-idle-recoverys-backups-in-silence
