# 955. Four dead partitions hold up a snapshot

Status: open
Found by: the tester of the clients

**Promise:** P198.

**Trigger:** four partitions are down, as after a rack of lone nodes fails, and a feed of the pool starts with a snapshot.

**Seen (3 of 3):** with partitions 1 to 4 of six down, Python's `follow(snapshot=True)` never gives partition 5's key, through six resumptions from its cursor. `get` reads it.

**Control:** with three down, it comes at once.

**Cause:** `Search::plan` in `groups/src/feed/search.rs` allows `DUMPS` (4) open questions, in the partitions' order. A question to a dead partition holds its place for the whole timeout, though it pins nothing. The error then ends a Python or TypeScript iterator, and each resumption starts with the same four.

**The finder's proposal:** ask every partition's `Look` at once, and limit only the dumps.

**Elsewhere:** by reading, the Rust feed and `watch` wait one timeout for each four dead partitions. Dead plain partitions count too.

Expected to fail: stuck/four-dead-partitions-hold-up-a-snapshot
