# 1070. `cluster reconcile` beside a move revives a healthy group

Status: open
Found by: the tester of the record

**Promise.** P144 (a `cluster` command is always safe), P177 and P196 (`revived` and `reset` follow a recovery), P118.

**Trigger.** `cluster reconcile`, with no flag, in a pool that never had a recovery, while a group moves to a partition with a lower number.
The script pauses an uninvolved partition for about 3 s and gives the target `--fsync-delay 60ms`, which only widen the race.

**Seen.** 5 of 5 runs, each within three moves. The control held (1 of 1, 12 moves). The command prints `revived`, the `seq`s leap by 10^11, and the move is cancelled "after a recovery".
The group's client fails with "rolled_back: ... may have lost commits that this client has seen; make a new client".
The pool's feed gives a `Reset`, so a consumer with no snapshot forgets the group. I saw no lost commit.
This is the "seen once" of journal/leads.md, "The record, moves and clients".

**Cause,** by reading. `reconcile_all` (crates/groups/src/reconcile.rs) lists the partitions in turn, and counts only `serves` and `incoming` as alive.
It lists the target before the move opens and the source after the seal, so the positions are in doubt.
Its hold then stops the take, and `decide` calls the sealed copy `Revived`, though neither end is stale and the target never served.
A seal that is not stale, and whose target is in the same epoch and has not taken it, should be `Kept`. By reading, the same happens between a cancel and its thaw.
When the take wins the race, the verdict is a needless `kept`, with a new tenure (seen 3 times).

Expected to fail: wrong/reconcile-beside-a-move-revives-a-healthy-group
