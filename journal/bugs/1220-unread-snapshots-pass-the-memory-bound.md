# 1220. Each unread snapshot of a feed takes 4 MiB of its node, without bound

Status: open
Found by: the tester of the core

**Promise.** P58: a node stays within `--memory` plus 128 MiB. P199: "A slow consumer costs the node nothing." The manual suggests a feed for each conversation.

**Trigger.** No fault. One Python client opens many feeds with `snapshot=True` on a group of 30 MB, and has read only their first batches, as a gateway may after a restart.

**Seen.** 2 of 2 on fd5f8b51, three copies with `--memory 32MiB`: 150 feeds took the leader to 613 MiB. On a lone node 300 took 1,178 MiB, rising evenly. The control opens the same feeds with no snapshot: 43 MiB. This is thirty times bug 1199's cost.

**Cause.** `Feeds::snapshot` (`server/src/pool/feed.rs`) builds and queues its chunks through `spawn_stream`, with no `Memory::charge`, as `Service::build` makes for `Watch` and `Dump`. I did not trace how the 4 MiB divide among chunks and buffers. By reading, `dump_group` is the same.

Expected to fail: promise/unread-snapshots-pass-the-memory-bound
