# 1064. A copy that lost a reconcile later replaces the group that was `kept`

Status: fixed
Found by: the tester of restores and recoveries

**How it showed.** A pool was restored to before a move. The move's target was then recreated from a backup of the undone history, and the group was `kept` in its source. After a plain restart of that lone source, the undone copy served, and every commit since the restore was gone.

**Cause.** The verdict saved the loser under the present epoch with its own, higher tenure. That passed for proof that the winner was on an old disk.

**Fix.** A verdict gives each loser a tenure below its winner's old one, which holds whichever store has its verdict first. The winner's new tenure also passes the loser's, so that its backups outrank the loser's in a later restore.

**Not chosen.** Only raising the winner: a reconcile can stop between two verdicts. Only lowering the loser: its backups keep the old tenure.

**Test.** `races::a_copy_from_an_undone_history_never_outranks_the_one_that_was_kept`, and `lose/left-copy-of-an-undone-history-replaces-a-group`.

**Cost.** Such a winner's `seq`s skip ahead, though nothing is revived.
