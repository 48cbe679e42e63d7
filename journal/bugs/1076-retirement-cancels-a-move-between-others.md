# 1076. A retirement cancels a move between two other partitions, "after a recovery"

Status: fixed
Found by: the tester of a pool on bad disks

**How it showed.** A group went from partition 0 through 1 to 2. While it moved on to 3, partition 1 was retired, and the move was cancelled "after a recovery".

**Cause.** Partition 0 took the retired target of its lingering seal for a recovered one, and reconciled.

**Fix.** Such a seal is in doubt only if no other store has its positions. Otherwise it is dropped like any other.

**Test.** `races::a_retirement_cancels_no_move_between_others`, and `promise/retirement-cancels-a-move-between-others`.

**Cost.** None.
