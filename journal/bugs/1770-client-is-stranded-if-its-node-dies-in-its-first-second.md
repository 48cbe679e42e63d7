# 1770. A client is stranded if its one node dies in its first second

Status: open
Found by: the tester of the stated limits

**Trigger.** A pool has two lone nodes. A client gets one address, and saves a commit there. That node is killed at once.

**How it showed.** 2 of 2. A get of a group in the healthy partition fails for all 30 s watched. Its error names only the dead address. It holds if the node dies 3 s later (1 of 1). It also holds with three copies (1 of 1), so it needs a lone node or a whole partition.

**Cause.** `follow` in `crates/client/src/members.rs` sleeps for `POLL` before `keep_map` first fetches the map.

**Fix** (not tried). One exists. Fetch the map with the first answer, before the first request returns. That costs one call for each new client. Only the map's addresses are needed.

**Elsewhere.** `python/tests/test_large_pool.py` hides this with `client.partitions()`.

**Test.** `stuck/client-is-stranded-if-its-node-dies-in-its-first-second`, which is expected to fail.
