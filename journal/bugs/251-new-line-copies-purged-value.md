# 251. A new line's first backup copied a purged value from the old line

Status: fixed
Found by: the tester of the later fixes to backups

**How it showed.** A store was restored to a root between two backups, and purged. Its first backup then had the value, and
`restore --seq` gave it.

**Cause.** The fix for 127 copies the earlier line's commits up to the restored root, and took no notice of purges.

**Fix.** A directory with a purge mark copies none.

**Test.** `a_restored_store_that_was_purged_copies_no_history_from_the_earlier_line`, which fails without the fix.
`promise/new-line-copies-a-purged-value` exits 0.

**Cost.** The roots between such a store's restore and its first backup cannot be restored.
