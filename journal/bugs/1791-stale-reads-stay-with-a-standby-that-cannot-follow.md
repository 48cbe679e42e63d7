# 1791. One cut-off standby stops a stale client's reads, though five copies are current

Status: fixed
Found by: the tester of regions

**Trigger.** A client has `max_stale` of an hour. Its nearest copy is a standby, which is cut off from the other nodes. The client commits, and then gets the key.

**How it showed.** 2 of 2: three gets of 10 s each end as `Unavailable`. The leader, two followers and two standbys have the commit, and the client reaches them. With no cut it reads at once (1 of 1). By reading, this lasts until the lag passes `max_stale`.

**Cause.** The standby lacks `seen_seq`, and refuses. The client searches again, but `Want::next` in `crates/client/src/search.rs` leaves `Nearest` as it is. `prefers` looks only at `lag_ms`. So the same standby wins each time.

**Fix.** The search for the nearest copy puts last any that has refused in this term and the last 10 s, and a standby that lacks what the client was shown and lags by over a second. That covers followers, feeds and calls that need a barrier too. Such a copy is taken after half a second, if no other has answered.

**Test.** `a_stale_reader_leaves_the_nearest_copy_once_that_has_refused` in the client, and the one in `laggards.rs`. The script, `stuck/stale-reads-stay-with-a-standby-that-cannot-follow`, holds.

**Cost.** While every copy that answers has just refused, a search takes half a second.
