# 1976. Behind an HTTP/2 proxy, feeds, snapshots and dumps wait for ever for a silent node

Status: fixed
Found by: the tester of the core, with haproxy before each node and a paused leader

**How it showed.** A group's feed with follower reads, a feed in its snapshot and a dump gave nothing for the 45 s of the pause, whatever their timeout. With the proxy in TCP mode all three went on or failed. 0.6.0 has it too.

**Cause.** Only the connection's pings found a dead node there, and the proxy answers those. The same held for long scans, and for an admin's long calls.

**Fix.** It is in the connection, so it covers every call. One whose first frame is not a node's asks the node `Locate` after a second in which a call has waited and no message has come. It closes if the node leaves that
unanswered for as long as a ping may be. [The design](../network/behind-a-proxy.md) has the options.

**Cost.** None on a connection to a node itself. Behind a proxy, a client with silent calls has one more connection to that address, and asks about once a second.

**Test.** `crates/server/tests/node/proxied.rs`: `a_dump_outlasts_its_readers_pause_and_fails_once_its_node_is_silent`, `narrow_feeds_leave_a_silent_copy` and `silent_lines_share_one_question_and_those_to_a_node_itself_ask_none`.
