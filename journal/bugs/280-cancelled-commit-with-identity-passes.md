# 280. In Python, a cancelled commit with an identity landed behind the next one

Status: fixed
Found by: the tester of the clients' later fixes, by reading

**How it showed.** In a test, `task.cancel()` was followed by a commit with no `await` between. Both had an `Identity`, and the cancelled one's
delayed try overwrote the later.

**Cause.** Such a commit was marked as unsettled only when its task next ran, and the later one had been sent by then.

**Fix.** It is withdrawn within `cancel`, as those with no identity are.

**Test.** `test_a_commit_is_settled_first_from_the_moment_that_its_task_is_cancelled` read the old value without the fix, in the case where both have
an identity. There is no script.

**Cost.** One more task for each such commit. Not measured.
