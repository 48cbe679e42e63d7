# 1372. An async feed ends in silence after a wait for it timed out

Status: fixed
Found by: a review of 0.5.0

**Promise.** feeds.md: a feed gives each commit, and ends only with an error.

**Trigger.** `asyncio.wait_for(anext(feed), …)` times out, and the consumer goes on with that feed. Its next `async for` ended at once, with no commit and no error.

**Cause.** `follow` and `watch` were async generators, which Python closes when a wait in them is cancelled.

**Fix.** They return an object with a generator's methods. After a cancellation or an error it follows again from the last batch that it gave.
Blocking Python and TypeScript keep real generators, which end only after raising, as feeds.md says.

**Test.** `python/tests/test_feeds.py`, which failed before the fix.

**Cost.** Each cancelled wait opens a new stream.
