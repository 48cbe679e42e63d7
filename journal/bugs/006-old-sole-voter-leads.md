# 6. An old disk that said "sole voter" led beside the real leader

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** A copy from the middle of a growth, or of a forced recovery's survivor, elected itself at its start, served old values and saved
commits.

**Cause.** A sole voter wins by bidding, so none of the checks on an election applied to it.

**The first fix, since removed.** An untrusted sole voter with learners listens for 3 s, or until all have answered with a log of its epoch. It does not bid while a peer of
its store and epoch has a commit that it lacks, and stands down if it hears of one later, or of another leader in its term. It also skips up to 1,023
terms at random, so that its entries cannot pass for those that it made and forgot. A store that has just been adopted does not wait.

**What failed.** A sole voter was made to wait without a limit, until each of its learners had answered. That was built and run, and the old disk of
the expected failure no longer led. But six stories of faults failed, in which a sound sole voter restarts beside a dead learner, such as
`growth::one_new_node_does_not_vote_without_the_other_and_restarts_need_neither` and `epochs::every_replica_comes_to_the_new_epoch_and_keeps_it`.
A forced recovery's survivor would need another recovery, and a new epoch, after each restart. Nor would it close the bug: a disk may name no learner,
and those that it names may have been replaced without their knowledge.

**Why the partition alone cannot tell.** Take a sole voter A, and copy its disk. In one run A restarts on that disk, and the other nodes have died or know no more
than before. In another, A goes on, gets two new peers and saves commits with them. A sole voter is its own quorum, so no node that the copy names
need hear of any of that. Then A restarts on the copy, while the new peers are cut off. Its disk and every message that it gets are the same in both
runs, and a clock cannot tell a long stop from an old copy. So whatever it does in one run it does in the other. In the first it must lead by itself,
since only a restart has happened to the one node that counts. In the second it must not. No protocol keeps both promises, and a longer wait only moves
the line. The one complete cure is that no sole voter ever restarts without an operator. A lone node is the same case (5).

The skipped terms repeat the true history's once in 1,024 times. With that forced, and after the old disk had saved commits, the node either said that
it had diverged, or refused its leader's next entry at every opening. From reading, if both had also made the same number of entries in that term, it
could serve its own until the next commit. A wider skip was weighed, and not built. The skips stop once they have used half of an era's 2^28 terms, so each
halving of that chance also halves the restarts that are covered at all. And the loss comes before any term matters.

**Fix.** A sole voter that has restarted [asks the catalogue](../control/catalogue.md), or waits for `cluster confirm`.

**Test.** `old_logs::an_old_disk_of_a_sole_voter_never_leads`, which was an expected failure, and `catalogue::a_sole_voter_hears_from_every_node_that_it_had_listed`.

**Cost.** With no catalogue, each start of a sole voter needs an operator.
