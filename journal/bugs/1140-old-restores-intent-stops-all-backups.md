# 1140. REGRESSION of 1066 and 1103: a restore that was cut at its very end later stops all backups

Status: open
Found by: the tester of the fixes of backups

**Promise.** restore.md: backups wait only "until every partition exists, with the catalogue".

**Trigger.** `cluster restore` is killed once all of that exists. The cluster is healthy and backs up. Later an `add-partition` is interrupted and loses its machine.

**Seen.** After: the other partitions stop their backups, with "the restore has not ended: run it again" (4 of 4), and that rerun is refused (2 of 2). Before: backups go on (3 of 3). The control holds.

**Cause.** Only the command clears the intent, and `check_restore_stands` counts every placement at version 0, also those that the restore did not plan.

Expected to fail: stuck/old-restores-intent-stops-all-backups
