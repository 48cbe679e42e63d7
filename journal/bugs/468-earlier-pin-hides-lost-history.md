# 468. `verify` passed a lost segment behind an old pin

Status: fixed
Found by: a reading of the fixed entries
Last fix tried by: the tester of the store's fixes, who ran it

**How it showed.** In the simulator. While a reader held a snapshot from before a segment that was then lost, `verify` named nothing.

**Cause.** Earlier releases leave such a gap for a pin, with no mark, so the fix of bug 233 still excused it in every store.

**Fix.** It is excused only where this release has not written, which shows by the lack of both `runs` and `ballast`. An open logs a gap behind a pin, and marks it, since an earlier release may have left it.

**Test.** `audit::an_earlier_pin_does_not_excuse_a_lost_segment` fails without the fix. `a_gap_that_an_earlier_release_left_for_a_pin_is_not_damage_before_or_after_the_upgrade` guards the other side.

**What failed.** The first form listed the directory at every open. That one call moved the simulated time of two cluster tests, which then failed.

**Cost.** One more listing for each check. If a node goes back to 0.2.0, this release's `verify` names the gaps that pins leave there. The upgrade steps say so.
