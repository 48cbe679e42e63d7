# 1803. An `AsyncClient`'s feed that was polled with short waits never gave a commit

Status: fixed
Found by: the tester of the clients

**How it showed.** With its node 80 ms away, 200 waits of 100 ms gave neither a commit nor an error.

**Cause.** Each cancelled wait closed the feed, and the next opened another.

**Fix.** The request is a task of its own, and the next wait gets its batch. Only an error, a close or another event loop opens the feed anew.

**Test.** `test_a_feed_gets_on_though_every_wait_that_must_wait_is_cancelled`, and stuck/polled-async-feed-never-gets-a-commit.

**Cost.** A task for each batch.
