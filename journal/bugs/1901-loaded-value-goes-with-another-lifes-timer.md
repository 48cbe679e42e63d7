# 1901. `load --overwrite` leaves a lasting value with the timer of another life of its key

Status: fixed
Found by: the tester of the timers' fixes

**How it showed.** A lasting status was dumped, deleted, and saved again with a timer. `load --overwrite` put the first back, and it was deleted at the second's deadline.
Or the dump had the timer of a key that a range delete had ended, and the load set that on a later, lasting value.

**Cause.** `load` replaced a value by a plain put. That is an edit, which keeps the timer. And it set a timer that came with no value on whatever was there, as 0.6.0's rule for timers needed.

**Fix.** With `--overwrite`, a key that is there is deleted and put in one commit, with the dump's timer if any. A timer with no value in the dump is set on none.
An equal value for which the dump has a timer is still only put, so the earlier deadline counts. It may be the same life, and a load must not postpone that. [1938](1938-loaded-equal-value-goes-with-another-lifes-timer.md) then told the two apart, and [1954](1954-loaded-equal-value-keeps-another-lifes-timer-in-another-history.md) ends both.

Deleting only the keys that have timers was weighed. It needs a listing, and a timer that is set after that would be missed.

**What it cost.** Feeds show a delete before the put of each key that `--overwrite` replaces. Until the level has risen, no delete ends a timer, so the first form stays until then.
A key that a caller creates with a timer between the load's read and its commit is still edited. A restore stops the writers first.

**Test.** `an_overwritten_key_has_no_timer_of_another_life`, and `testing/reproductions/lose/loaded-value-goes-with-another-lifes-timer.py`.
