# 1138. Old disks take the backups from a finished recovery

Status: fixed
Found by: the tester of the last fixes of backups

**How it showed.** Machines that booted on snapshots from before a finished recovery took the backups over, and a restore gave their old data.

**Cause.** The fix of 1102 took them for an emptied survivor.

**Fix.** That fix was taken back.

**Test.** Script in CI: lose/old-disks-take-the-backups-from-a-finished-recovery

**Cost.** 1102 is open again.
