# 397. Python's message of a timeout had an empty reason

Status: fixed
Found by: the second tester of the clients' newest fixes

**How it showed.** It read `(127.0.0.1:41561: ; 127.0.0.1:41561: nothing came for 2 s)`.

**Cause.** The search for partition 0 noted a node's `detail` as a problem, also when it had none.

**Fix.** It does so only if there is one.

**Test.** `test_a_timeout_gives_no_empty_reason` failed without the fix.

**Cost.** None.
