# 214. A rolled-back partition joined its backups' line

Status: fixed
Found by: the tester of the fixes to replication and backups

**How it showed.** All three machines went back to a snapshot, and wrote every shard again. Once history had expired, the place
took their backup.

**Cause.** The fix for 22 compared dates only for lone stores, on the wrong guess that a partition cannot be rolled back.

**Fix.** Dates are compared for replicas too. They come from the records, so all copies have the same.

**Test.** A third case in `a_directory_that_was_rolled_back_is_refused_once_its_history_is_gone_too`, which fails without the fix.
The tester's script exits 0.

**Cost.** None.
