# 241. A later empty commit kept a used number out of the records

Status: fixed
Found by: the tester of the store's later fixes

**How it showed.** A conflict, an empty commit of the same client, other commits and a restart: the repeat of the first was then
saved.

**Cause.** The fix of bug 137 dropped a noted number once its client had used a later one, though that might never be recorded.

**Fix.** The later number is recorded in its place, unless it was saved.

**Test.** `unchanged::a_repeat_does_not_replace_a_later_value_after_a_restart` now has such an empty commit, and failed without
the fix.

**Cost.** None.
