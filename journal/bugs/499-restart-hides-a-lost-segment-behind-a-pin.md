# 499. A restart made `verify` pass a lost segment behind a pin

Status: fixed
Found by: the tester of the store's fixes
Last fix tried by: the tester of the closing fixes, who ran it

**How it showed.** `verify` named a lost segment of history behind a reader's pin, and exited 0 after a restart. The fix of 468 had left it.

**Cause.** An open marked any such gap as one that 0.2.0 may have left, also in a store that this release had written.

**Fix.** It marks one only if it finds neither `runs` nor a ballast from before this open.

**Test.** `audit::an_earlier_pin_does_not_excuse_a_lost_segment` now also restarts. The tester's script showed the fault without the fix, and exits 0 three times of three with it. No test has a replica.

Script in CI: wrong/restart-hides-a-lost-segment-behind-a-pin

**What failed.** The first guess was that the open writes `runs` before it looks for gaps. It is the ballast that comes first, so its size at the open is kept.

**Cost.** One call at an open that finds a gap. It made 503 last longer.
