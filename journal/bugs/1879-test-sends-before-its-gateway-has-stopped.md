# 1879. A test sent its request before its gateway had stopped

Status: fixed
Found by: the fixer of 1727, on a loaded machine

**How it showed.** `test_a_gateway_that_has_stood_still_sends_on_no_try_that_has_waited` got 200 once, where it wanted `unknown`.

**Cause.** The test's own. `kill` returns before every thread has stopped. On four busy cores, a gateway answered 121 of 250 requests that were sent just after SIGSTOP.

**Fix.** The test waits until the process has stopped. Then 0 of 250 were answered. The older test of a conflict had the same gap, and waits too.

**Test.** That test, which still fails on 0.6.0.

**Cost.** None.
