# 358. A read error during an open deleted the segments that it hit

Status: fixed
Found by: the tester of replication's newest fixes

**How it showed.** A node started while its older segments gave EIO for 2 s. It deleted them, and logged nothing. 5e87bd0 does so too.

**Cause.** History started at the first segment whose header could be read. The fix of 293 saved only the segments after those.

**Fix.** After such an error the open warns, and takes history to start at the first record. Segments then expire by size and age alone.

**Test.** `unreadable::an_open_that_cannot_read_the_oldest_segment_keeps_all_of_history` in the simulator's `store` suite fails without the fix.
`promise/passing-read-error-at-open-expires-history` holds.

**Cost.** Until a segment expires, such a leader finds out only by a search that it lacks what a follower needs.
