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

**Cost.** The first backup after a purge copies all logs, and tables under 2 MiB, again. A copy that is rebuilt between a purge
and that backup has no mark: if no earlier purge left one in the records either, only `--full` sheds the packs.
