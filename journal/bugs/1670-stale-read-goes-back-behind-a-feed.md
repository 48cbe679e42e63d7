# 1670. A stale read missed what its own client had seen in a feed

Status: fixed
Found by: the tester of standby regions and holds, before any release had it

**How it showed.** A client with `max_stale` read a group from a standby of partition A, and that standby was cut off. The group moved to B and was written. The client saw the new value in a snapshot, and its next get gave the old one, in 3 runs of 3.
A feed that was resumed from a cursor at B did the same.

**Cause.** A stale read waits for the highest `seq` that its client has had from that partition. A feed finds B by itself, so the way to A stayed, and nothing raised A's `seq`.
By reading, the same held of every answer that has no `seq`, or that comes by no way: lists of groups and lanes, a group's dump, a pinned scan, rules and holds, a conflict, and the look-up of an identity.

**Fix.** Whatever was seen was saved before that moment. So after such an answer the client asks for reads that are current as of then, which needs no new field: it lowers `max_stale` in the header. `known/glimpses.rs` has this.
Feeds answer all the time, and would make every read wait for a barrier. So a feed only ends the ways that lead to another partition than its data came from, and the reads after a new way must be as late as the last feed's answer.

**Also weighed.** Passing each feed's tenures to the router. A resumed feed's cursor has none, and nor has a list of names.

**Test.** `wrong/stale-read-goes-back-behind-what-was-seen` failed before the fix for a snapshot and a resumed feed. Its conflict gave the right answer before the fix too, and why was not traced. The other answers have no test of their own.
The tester then tried eight ways, with mirrors, listings, look-ups and a forked child among them. All were right, and six had been wrong before.

**Cost.** None without `max_stale`. With it, reads wait for the standby's lag, or for a barrier, just after one of those answers. A client that had one in the active region's last moments reads nothing more until the takeover.
A feed that replays a group's time in an earlier partition makes the client look for that way again with each batch.
