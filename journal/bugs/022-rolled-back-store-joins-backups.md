# 22. A rolled-back store joined its backups' line

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** A directory that was put back to an older state, and went on, was refused at first and accepted once its
history had expired.

**Cause.** Divergence was looked for only in the batch after the last backup. With that gone, or with the last image damaged,
"cannot tell" passed for "continues".

**Fix.** Without history, two things in the catalog are compared with the last backup's image (`store/src/image/lineage.rs`). A
shard that has not changed since must have the same root. And no commit before the backup's `seq` may be dated after the backup's
last, which shows a rollback under load, where every shard has changed. With a damaged image, the root in the store's history is
compared.

**Test.** `a_directory_that_was_rolled_back_is_refused_once_its_history_is_gone_too`, for each of the two signs. Without the fix
the backup is made. `lose/rolled-back-store-joins-backups` exits 0.

**Cost.** Not measured. One case is left that neither sign shows: every affected shard was written again, and the lost commits
were made again within one step of the timeline (a second, or 2% of their age). That backup still fails with a gap, and the ones
before it stay for `--backup-keep`.
