# 182. `apply` failed lines as unknown on a healthy node

Status: fixed
Found by: the tester of the clients

**How it showed.** Lines of several client names go one at a time, and a third of 5,000 ran out of time in the client's queue.

**Cause.** A request's time ran from when it was queued.

**Fix.** On a client that has awaited `ready`, nothing runs out of time while the oldest request was answered within the timeout.

**Test.** `a_loader_waits_for_as_long_as_its_queue_moves` got *unknown* without the fix. The finder's script exits 0.

**Cost.** A loader's request may take longer than `timeout`.
