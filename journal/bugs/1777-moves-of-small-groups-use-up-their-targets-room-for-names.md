# 1777. Moves of small groups use up their target's room for client names

Status: open
Found by: the tester of the pool

**Trigger.** No fault. 100,000 devices have each committed once to one group, under their own names. Eight neighbours in its range, with one key each, are moved to another partition. Nodes have 32 MiB.

**How it showed.** 2 of 2. The target, whose callers had used one name, then answers `unknown` to every new name, also in groups that never moved. The whole pool had seen 100,001 names. The control takes the eight from another range, and holds. More memory only takes more moves.

**Cause.** `Clients::hand_over` in `crates/tree/src/catalog/handover.rs` gives all names, receipts and traces of the source's copy, whichever positions move. Each new copy keeps its own set for good.

**Fix** (not tried). Keep each name and trace with its group's position, and hand over only those that move.

**Elsewhere.** The balancer's cuts and splits multiply them too.

**Test.** `stuck/moves-of-small-groups-use-up-their-targets-room-for-names`, which is expected to fail.
