# 233. `verify` passed a lost segment while a reader held a snapshot

Status: fixed
Found by: the tester of the disk's and observers' fixes

**How it showed.** With any older manifest pinned, a segment that was missing from the middle of history went unnamed.

**Cause.** The fix of bug 133 excused every unmarked gap then, for the sake of stores of earlier releases.

**Fix.** It excuses one only if such a manifest needs a segment before the gap. Bug 468 ended that excuse too, in stores that this release has written.

**Test.** `audit::a_later_pin_does_not_excuse_a_lost_segment` in the simulator's `observer` suite fails without the fix.

**Cost.** None.
