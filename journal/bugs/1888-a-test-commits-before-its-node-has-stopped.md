# 1888. A test made its commits before its node had stopped

Status: fixed
Found by: CI, at a load of 150

**How it showed.** `test_an_exception_at_any_bytecode_cancels_the_commit` ended at `seq` 3, where it wanted 1.

**Cause.** The test's own, as in 1879. It needs a node that cannot be found, and `kill` returns before the node's threads have stopped. The node's log has a commit that arrived 0.1 s after its start, and then spent 1.9 s in its sync, until the test's end. So the node ran after SIGSTOP. A commit that is cancelled after it was sent may be saved.

**Fix.** The harness's `pause` returns once every thread has stopped. Each test in `python/tests` that stops a process uses it. One TypeScript test had the same gap, and waits too.

**Test.** That test. With the node's main thread starved, its old form failed 10 of 10 runs. Nine ended at a `seq` from 2 to 16, and one printed nothing, which was not traced. Its new form passed 10 of 10, so no cancelled commit was sent to a node that had stopped.

**Cost.** None.
