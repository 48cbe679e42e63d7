# 1771. A feed whose consumer saves each cursor falls ever further behind

Status: fixed
Found by: the tester of the pool

**Trigger.** No fault. A group gets 100 small commits a second. Its consumer takes 50 ms for each batch, whatever its size.

**How it showed.** 4 of 4. The feed is 32 s behind after 40 s, and 266 s after 330. Each batch has one commit, though thousands wait. The control does the same work, but follows anew from its cursor after each batch. It is 0.0 s behind.

**Cause.** The live fan sends a batch every 2 ms, and those queue in the stream's window of 2 MiB. `Watch::next_with` in `crates/client/src/history.rs` takes one. `Feed::poll_next` in `crates/groups/src/feed/mod.rs` takes one answer from each stream. So no batch grows until that is full.

**Fix.** `Watch` joins the batches that have arrived, up to an eighth of its stream's window. Feeds of groups, plain feeds and mirrors all read through it. A consumer of `watch`'s or a gateway's lines gets a cursor for each batch that was written, and must itself skip to the last that it has read.

**Test.** `feeds::batches_that_have_waited_for_their_consumer_come_as_one`.

**Cost.** One more poll of the stream for each batch.
