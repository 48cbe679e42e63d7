# 400. A Rust feed gave an old error to a caller that came back later

Status: fixed
Found by: the second tester of the clients' newest fixes, from reading

**How it showed.** `Watch::next` was cancelled during an outage. Called again once the node was back, it said at once that no node had answered.

**Cause.** The fix of 330 caused it: the task that opens a feed keeps its result for the next call, however late.

**Fix.** If that task ended as unavailable over a second before the call, the call starts another.

**Test.** `a_failure_to_open_does_not_wait_for_a_caller_that_is_long_away` got the error without the fix.

**Cost.** A caller that only looks in now and then, and never waits, may not hear of an outage.
