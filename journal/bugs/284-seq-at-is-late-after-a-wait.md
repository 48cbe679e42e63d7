# 284. `seq_at` was late by the time that its call waited, if the caller's clock was ahead

Status: fixed
Found by: the tester of the core

**How it showed.** A caller whose clock was an hour ahead asked for a date while the node restarted, which took 8 s. A range delete by the answer took all ten messages
that were written 2 s after that date.

**Cause.** The fix of bug 14 sends the date's age. Both clients took it once, before their retries, and the node counts it back from when it answers.

**Fix.** Each attempt takes the age afresh. One that took over a quarter of a second is made again, which covers a paused node and a held-up network too. If the delay
repeats, as on a slow link, it is added to the age.

**Test.** `python/tests/test_dates.py`, with a pause and a restart, and `dates::a_request_that_is_held_up_is_not_answered_for_a_later_date` in the server's tests. All failed
without the fix. `wrong/seq-at-is-late-after-a-wait` holds.

**What failed.** The first form gave each repeat a timeout of its own, and a tester saw a call take 34 s on a link with much jitter. All repeats now share the client's timeout, and the
allowance only grows. `test_asking_again_ends_with_the_timeout` failed on the first form. So does the server's `dates::asking_again_ends_with_the_timeout` without the Rust client's bound.

**Cost.** On a link with a round trip of over 250 ms, `seq_at` takes three, and may be early by one more. The node still allows an age a second of slack, so
that a right clock's date decides. The manual now says so.
