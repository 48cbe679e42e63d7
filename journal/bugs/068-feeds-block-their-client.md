# 68. Feeds blocked their own client's commits and reads

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** Ten unread feeds with a backlog stopped all of a Rust client's calls, and sixteen idle ones could do so on a crowded node.

**Cause.** All calls shared one connection's window and its limit on calls. So did the streams that a node relays.

**Fix.** Each feed and dump has a connection of its own: in Rust, in Python and in the relay.

**Test.** `feeds_that_are_not_being_read_leave_reads_alone` failed at the tenth feed without the fix, and
`workers_that_follow_feeds_can_commit_on_the_same_client` in all 16 workers. The relay's part has no test of its own. `stuck/feeds-use-up-the-calls`
exits 0.

**Cost.** Each feed counts toward the node's limit on connections, and costs a handshake.
