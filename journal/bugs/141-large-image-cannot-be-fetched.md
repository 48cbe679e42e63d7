# 141. A store whose image passed 256 MiB could never be copied

Status: fixed
Found by: the tester of replication

**How it showed.** With 34,000 tables of long keys, every fetch failed with "message length too large".

**Cause.** The whole catalog travelled as one message.

**Fix.** It travels in pages of 4 MiB, each with its own time limit.

**Test.** `fetches::an_image_may_be_larger_than_any_message`: without the fix the node never caught up. The reproduction holds.

**What failed.** Nothing was tried before this.

**Cost.** One new field, `FetchRequest.paged`. A source of 0.2.0 still sends one message. Both ends still hold the whole image in memory.
The manual says that a node of 0.2.0 keeps that limit.
