# 377. An empty first backup from a clock that was ahead made `restore --at` refuse later times

Status: fixed
Found by: the tester of the last fixes

**How it showed.** Times that later backups covered were refused as before the store's first commit. The fix of 356 had caused it.

**Cause.** That fix believed the date of the empty backup.

**Fix.** Such a backup answers for no time before its date, and the later ones decide. The time is refused only if they have no commit by then.

**Test.** `clocks::an_empty_first_backup_that_is_dated_ahead_hides_no_later_time`, which gets that refusal without the fix. The tester's script holds.

**What failed.** The test's first form backed up within a second of its time, which no backup covers.

**Cost.** None of its own. Since 356, `cluster restore --at` a time before a partition's first commit and first backup needs `--accept-data-loss`, though nothing is lost.
