# 205. Tasks that each awaited `ready` still had commits refused

Status: fixed
Found by: the tester of the clients

**How it showed.** Of 320 commits of 1 MiB from tasks that shared a client, 10 to 27 were `overloaded`.

**Cause.** `ready` woke every waiter and reserved nothing.

**Fix.** Each return of `ready` is good for one commit.

**Test.** `each_task_that_has_awaited_ready_may_commit` was refused without the fix. The finder's script exits 0.

**Cost.** The queue may pass its limit by one commit for each task.
