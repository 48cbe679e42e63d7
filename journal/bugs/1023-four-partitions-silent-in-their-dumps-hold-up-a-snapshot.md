# 1023. Four partitions that fall silent in their dumps hold up a snapshot (955 by another way)

Status: open
Found by: the tester of the fixes of epochs

**Promise:** P198.

**Trigger:** a feed with a snapshot, of six lone partitions. The four whose dumps are open are paused.

**Seen:** no key of the two healthy partitions and no error, in 30 s and in 100 s, with a client's timeout of 3 s (2 of 2).

**Control:** with three paused, all healthy keys come in 8 s.

**Cause (by reading):** `dump_in_turn` in `crates/client/src/groups/feed.rs` gives up its turn only if the dump does not open. An open one keeps it until its connection is given up, and nothing does that: see `silent-node-stalls-a-feeds-snapshot.md`. Silent dumps also keep `is_dumping` true, so the fix of 954 swallows every `Unavailable` meanwhile.

**Proposal:** give up the turn, or end the dump, when a chunk that was asked for does not come in the timeout.

Expected to fail: stuck/four-partitions-silent-in-their-dumps-hold-up-a-snapshot
