# 1955. The fix of 1900 misses a commit whose timed put is followed only by deletes with `after`

Status: fixed
Found by: a tester of the fixes, with a differential fuzz, once in 3,052 commits

**How it showed.** A gateway of 0.6.0 saves the keyed commit of 1900, with a timed delete after its last put. Its repeat at an upgraded gateway gets 400, "used for another commit".

**Cause.** `level5::former` skipped a commit whose timers all come last. They can come last in another order than 0.6.0's.

**Fix.** It skips only a commit in which no timer has any operation after it.

**Test.** Script in CI: wrong/repeat-with-a-later-timed-delete-is-another-commit

**Cost.** A keyed commit with two timers or more is parsed twice. That was not timed.
