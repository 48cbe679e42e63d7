# 1136. A volume that a unit named is not remembered

Status: fixed
Found by: the tester of the last fixes of backups

**How it showed.** Once a volume's mount unit was deleted, a backup went beneath it, though backups had used it.

**Cause.** The fix of 1117 also stopped such volumes from being noted.

**Fix.** They are noted again.

**Test.** Script in CI: lose/backup-forgets-a-volume-that-a-unit-named

**Cost.** None.
