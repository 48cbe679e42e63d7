# 1070. `cluster reconcile` beside a move revives a healthy group

Status: fixed
Found by: the tester of the record

**How it showed.** In a pool that never had a recovery, `cluster reconcile` printed `revived`, clients failed with `rolled_back`, and feeds gave a reset. The range was sealed for a move, or that move had just been cancelled.

**Cause.** A sealed copy won only as the latest complete one, which counts as a revival. And the command listed the target before the move opened and the source after its seal, so it saw no copy.

**Fix.** A seal of the present epoch counts as serving if its target, in the booked epoch, says that the move is cancelled or still copying. The hold keeps it so. The command also lists all partitions again before it doubts a gap.

**Test.** `races::a_reconcile_keeps_a_range_that_was_sealed_and_never_taken`, `wrong/reconcile-beside-a-move-revives-a-healthy-group` and `wrong/reconcile-calls-a-cancelled-move-a-rollback`.

**Cost.** None. A reconcile that does cover a move still cancels it.
