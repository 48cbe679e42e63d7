# 59. A handover while all copies waited for flushes left no serving leader

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** With `--memory 32MiB --fsync-delay 200ms` and commits of 30 MB, nothing was read for 145 s.

**Cause.** The hold that slows commits for background work also held a new leader's first entry, and each entry before it. No root
is returned until that entry is saved, so the flushes that the hold waited for could not start.

**Fix.** An entry with no commits passes the hold, and takes the entries before it along. They are in memory already. A leader's
notes pass too.

**Test.** `replay::a_new_leaders_first_entry_does_not_wait_for_background_work`: on the old code 1 of 31 entries was saved. The
case on real nodes had no script, and was not run again.

**Cost.** At an election a copy can take in one queue of entries beyond its budget for logs. Not measured.
