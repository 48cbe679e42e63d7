# 455. `AsyncClient` swallowed a cancellation that came while its task ran

Status: fixed
Found by: the tester of the clients and connectors
Last fix tried by: the tester of the clients' and backups' fixes, who ran it

**How it showed.** A consumer of a feed got Ctrl-C while it worked on a batch. It took 30 more batches, and still ran 8 s later. Release 0.2.0 does not have it.

**Cause.** One of our fixes. A call takes a `CancelledError` for that of a closing channel unless the task's count of cancellations has risen since the call began. One that
had been asked for and not yet delivered was already in that count.

**Fix.** A call in a task with such a count first yields once, which delivers it. Commits run in tasks of their own, and did not have the fault.

**Test.** `test_a_cancellation_that_was_asked_for_before_a_read_ends_its_task` failed without the fix. `stuck/async-client-swallows-ctrl-c` holds.

**Cost.** One turn of the event loop for each call of a task that has been cancelled and goes on.
