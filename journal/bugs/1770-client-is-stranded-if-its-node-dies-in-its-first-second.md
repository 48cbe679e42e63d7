# 1770. A client is stranded if its one node dies in its first second

Status: fixed
Found by: the tester of the stated limits

**Trigger.** A pool has two lone nodes. A client gets one address, and saves a commit there. That node is killed at once.

**How it showed.** 2 of 2. A get of a group in the healthy partition fails for all 30 s watched. Its error names only the dead address. It holds if the node dies 3 s later (1 of 1). It also holds with three copies (1 of 1), so it needs a lone node or a whole partition.

**Cause.** `follow` in `crates/client/src/members.rs` sleeps for `POLL` before `keep_map` first fetches the map.

**Fix.** A search that is answered by a member fetches the map first, if the client has none.

**Test.** `a_client_outlives_its_one_node_from_its_first_answer` in the client. `test_large_pool.py` no longer fetches the map itself.

**Cost.** One more call before a new client's first request, if its first address is of that request's partition. Other clients made it already.
