# 303. A scheduled prune that failed was not counted

Status: fixed
Found by: the tester of the operator's tools, from reading

**How it showed.** In a test, a damaged record stopped every prune, and `shardroot_backup_failures_total` stayed 0.

**Cause.** The failure was only logged.

**Fix.** It is counted.

**Test.** `a_prune_that_fails_is_counted`. Without the fix the count never rises.

**Cost.** With keys that may not delete, the count rises eight times in each `--backup-keep`.
