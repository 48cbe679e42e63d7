# 355. A backup that lost its pin dropped its history, though nothing was purged

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** The last backup was of another replica, and history aged during this one. It ended with a gap that could not be
filled.

**Cause.** The fix for 343 went by the guess that another copy with a short history may have been purged.

**Fix.** The copied history goes only if the purge mark or the copy has changed since the last try.

**Test.** `history_that_only_aged_meanwhile_is_kept_after_another_copy_s_backup`. Without the fix it ends with a gap. The tester's
script exits 0.

**Cost.** Such a try still copies its logs and small tables again.
