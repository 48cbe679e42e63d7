# 821. A quick answer delayed an async task's cancellation

Status: fixed
Found by: CI, on a loaded machine

**How it showed.** A task that had been cancelled made a read, and got its answer in place of `CancelledError`.

**Cause.** If the answer came before the task looked for it, the task did not yield.

**Fix.** It yields once in that case too.

**Test.** `test_it_does_so_also_if_the_answer_comes_before_the_task_waits` forces that order, and fails without the fix.
