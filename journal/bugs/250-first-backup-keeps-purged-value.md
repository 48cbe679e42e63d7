# 250. An interrupted first backup kept a purged value for good

Status: fixed
Found by: the tester of the later fixes to backups

**How it showed.** After a purge, a backup and a prune, the value was in a pack that the interrupted try had left and every later
backup needed.

**Cause.** The fix for 24 compared the mark with the last record's, and with no record saw no purge.

**Fix.** With no record, any mark counts as a purge.

**Test.** `the_packs_of_a_first_backup_that_a_purge_interrupted_are_not_used`, which fails without the fix.
`promise/first-backup-keeps-a-purged-value` exits 0.

**Cost.** The first backup of a store that was ever purged copies its small tables again after each interruption.
