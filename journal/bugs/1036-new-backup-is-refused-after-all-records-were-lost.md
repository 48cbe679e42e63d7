# 1036. New backup is refused after all records were lost

Status: fixed
Found by: the tester of the fixes of backups

**How it showed.** After a destination lost all its records, a new backup exited 0 and did not restore.

**Cause.** The fix of bug 916 wrote no note for backup 1, so the old note stayed too high.

**Fix.** Backup 1 replaces a note that is there.

**Test.** Its script, which CI runs.

**Cost.** One read for a first backup.
