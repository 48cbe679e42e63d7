# 1076. A retirement cancels a move between two other partitions, "after a recovery"

Status: open
Found by: the tester of a pool on bad disks

**Promise.** P129 lists when a move is cancelled. There was no recovery.

**Trigger.** A group went 0 → 1 → 2, and 0's copy lingers. Partition 1 leaves the map while the group moves on to 3.

**Seen.** "the move was cancelled: its range was reconciled after a recovery". 3 of 3; the control holds.

**Cause.** `Pool::fate` (groups/src/keeper.rs) takes a retired target for a recovered one, so partition 0 reconciles. By reading, a range that is sealed just then is revived, as in `wrong/reconcile-calls-a-cancelled-move-a-rollback`.

Expected to fail: promise/retirement-cancels-a-move-between-others
