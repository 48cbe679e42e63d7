# 127. No root between a restore and its first backup could be restored

Status: fixed
Found by: the tester of backups

**How it showed.** The restored cluster waited a period for the lease, and its first backup had no history.

**Cause.** A new line asked for history from `seq` 0, which a restored store lacks.

**Fix.** The lease is taken at once. A new line's history starts from a kept backup that the store is seen to have passed through
(`backup/src/inherit.rs`). After a restore to a root between two backups, the batches up to that root are copied again, and the
roots are followed through them into the store's own first batch.

**Test.** `the_roots_between_a_restore_and_its_first_backup_can_be_restored`, for both cases. Without the fix: "no backup covers
seq 4". `lose/no-root-between-restore-and-first-backup` exits 0. An older test expected the refusal of a root that both lines
share, which now restores.

**Cost.** A new line's first backup may copy one period's history again.
