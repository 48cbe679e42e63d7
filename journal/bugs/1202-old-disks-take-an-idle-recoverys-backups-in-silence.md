# 1202. Old disks take a finished recovery's backups in silence (a regression of 1102, 2e4d8288)

Status: fixed
Found by: the tester of the fixes of backups

**How it showed.** A forced recovery was finished and backed up. Its machines then booted from older snapshots, took the backups over in silence, and a restore gave their stray commit.

**Cause.** The fix of 1102 let a rival take the place if it had passed through the newest backup's root. So have old disks.

**Fix.** That case is gone. A rival always forks the place.

**Test.** `a_partition_that_has_all_the_commits_of_an_emptied_survivor_forks_the_place`, which replaces the test that required the take-over. The script is `promise/old-disks-take-an-idle-recoverys-backups-in-silence`.

**Cost.** After an emptied survivor rejoins, restores need `fork-1` until one `backup --take-over`. The script of 1102 now accepts that.
