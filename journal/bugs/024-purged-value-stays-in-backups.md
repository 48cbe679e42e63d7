# 24. The erasure recipe left the value in the backups

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** After a purge, a new backup and a prune, the value was still in a pack. If the delete had been backed up first,
a restore had it too.

**Cause.** A pack stays while any chunk of it is needed. And a backup at the root of the last one was a repeat, whatever had
happened to the tables.

**Fix.** A purge that ends with nothing held writes a random mark, the file `purged`, and each record notes the mark. A backup
that finds another mark is never a repeat, and uses no earlier chunk that shares its pack. Large chunks have packs of their own,
which go when the table does. The schedule gets this too.

**Test.** `the_first_backup_after_a_purge_needs_nothing_that_has_the_value`. Without the fix the place still has the bytes.
`promise/purged-value-stays-in-backups` exits 0.

**What failed.** The mark alone missed a copy that was rebuilt between a purge and the next backup. Another copy whose history
does not reach back past the last backup now counts as purged too:
`a_copy_that_was_rebuilt_after_a_purge_needs_nothing_that_has_the_value_either` fails without that.

**Cost.** The first backup after a purge copies all logs, and tables under 2 MiB, again. So may the first from another copy, even
of an unchanged store.
