# 961. Partition zero holds up a snapshot

Status: open
Found by: the tester of the clients

**Promise:** P198.

**Trigger:** partition 0 is down, and a feed of the pool starts with a snapshot. One outage is enough.

**Seen (3 of 3):** `watch --groups --snapshot` gives no key of the two healthy partitions in 40 s, though `get` reads them. Python's `follow` raises `Unavailable`, with no event.

**Control:** with partition 1 down, both other groups come at once.

**Cause:** `Nodes::partitions` in `client/src/groups/feed.rs` calls `Client::map` (`inspect.rs`). That asks only the nodes of the client's own partition, which is 0, although every node has the map.

**The finder's proposal:** take the map from any node that answers.

**Elsewhere:** every search after a reset, a snapshot that resumes, and `Seeker`. It also holds if partition 0 is plain, and has no groups at all.

Expected to fail: stuck/partition-zero-holds-up-a-snapshot
