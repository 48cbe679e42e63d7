# 330. A Rust feed never opened for a caller that kept cancelling its wait

Status: fixed
Found by: the tester of the clients and connectors

**How it showed.** A `Watch::next` that was cancelled sooner than a feed takes to open stopped advancing, with no error.

**Cause.** Each call began to open it anew. Since the fix of 68 that takes a new connection too.

**Fix.** The feed opens in a task of its own, which the next call waits for.

**Test.** `a_feed_opens_for_a_caller_that_keeps_cancelling_its_wait` gave up without the fix. There is no script.

**Cost.** None known. Such a caller still leaves a paused leader only when its connection fails, after 4 s.
