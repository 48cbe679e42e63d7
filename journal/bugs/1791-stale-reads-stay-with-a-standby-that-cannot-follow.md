# 1791. One cut-off standby stops a stale client's reads, though five copies are current

Status: open
Found by: the tester of regions

**Trigger.** A client has `max_stale` of an hour. Its nearest copy is a standby, which is cut off from the other nodes. The client commits, and then gets the key.

**How it showed.** 2 of 2: three gets of 10 s each end as `Unavailable`. The leader, two followers and two standbys have the commit, and the client reaches them. With no cut it reads at once (1 of 1). By reading, this lasts until the lag passes `max_stale`.

**Cause.** The standby lacks `seen_seq`, and refuses. The client searches again, but `Want::next` in `crates/client/src/search.rs` leaves `Nearest` as it is. `prefers` looks only at `lag_ms`. So the same standby wins each time.

**Fix** (not tried). Prefer a copy only if its head has reached what the client has seen. After a refusal, pass that copy over.

**Elsewhere.** Reads after a conflict, listings, dumps and feeds need a barrier, and search alike.

**Test.** `stuck/stale-reads-stay-with-a-standby-that-cannot-follow`, which is expected to fail.
