# 1140. A restore that was cut at its very end later stops all backups

Status: fixed
Found by: the tester of the last fixes of backups

**How it showed.** After a restore that was killed at its very end, an interrupted `add-partition` stopped all backups.

**Cause.** The fix of 1066 waited for every planned partition.

**Fix.** It waits only for those that the restore planned.

**Test.** Script in CI: stuck/old-restores-intent-stops-all-backups

**Cost.** None.
