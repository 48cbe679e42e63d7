# 1220. Each unread snapshot of a feed takes 4 MiB of its node, without bound

Status: fixed
Found by: the tester of the core

**Promise.** P58: a node stays within `--memory` plus 128 MiB. P199: "A slow consumer costs the node nothing." The manual suggests a feed for each conversation.

**Trigger.** No fault. One Python client opens many feeds with `snapshot=True` on a group of 30 MB, and has read only their first batches, as a gateway may after a restart.

**Seen.** 2 of 2 on fd5f8b51, three copies with `--memory 32MiB`: 150 feeds took the leader to 613 MiB. On a lone node 300 took 1,178 MiB, rising evenly. The control opens the same feeds with no snapshot: 43 MiB. This is thirty times bug 1199's cost.

**Cause.** `Feeds::snapshot` (`server/src/pool/feed.rs`) builds and queues its chunks through `spawn_stream`, with no `Memory::charge`, as `Service::build` makes for `Watch` and `Dump`. I did not trace how the 4 MiB divide among chunks and buffers. By reading, `dump_group` is the same.

That was the smaller part. With only the chunks charged, the node still took 429 MiB. Calls share an observer only while one holds it, and `Service::snapshot` let go at once.
So each open snapshot, and each plain dump, kept an observer of its own, with up to 64 MiB of caches.

**Fix.** A snapshot keeps its observer shared (`SharedSnapshot`). Snapshots and groups' dumps are built within the watchers' share and sent in pieces (`service/pages.rs`).
If a caller pauses while others want its room, the node drops its page, and reads it again when the caller goes on. A hash checks that the part already sent is the same.
Ending the stream, as `Watch` does, was rejected: slow consumers would reset each other for ever. The 150 feeds now take the node from 47 to 69 MiB.

**Test.** Script in CI: promise/unread-snapshots-pass-the-memory-bound

Another checks pages that are read again. Script in CI: promise/slow-snapshots-end-whole

**Left.** A stalled stream keeps about 150 KiB of pieces that are not charged, which is bug 1199's kind. One that is passed on from another copy also keeps its window, as a feed's does.

**Cost.** One more copy of each page, and a second read after a pause on a crowded node. Four pages are built at a time, in turn with feeds' messages. It was not timed.
