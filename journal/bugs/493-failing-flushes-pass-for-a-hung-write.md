# 493. A follower whose flushes failed spoke of a hung write

Status: fixed
Found by: the tester of replication's fixes

**How it showed.** A follower's flushes failed until its logs were full, and later another node was killed. There was no leader and no read. That follower said that a write
had not returned, and to restart its machine. The entry of 474 said that reads go on.

**Cause.** Since 474 such a follower takes no entries, so it is demoted as one with a hung disk is. The two voters that are left are both needed. Before, it kept its vote
by passing its memory bound.

**Fix.** It names its flushes or checkpoints, and says to start the other nodes. The wait itself stays: two of three nodes are out, as with any learner and a dead voter, and
it ends when the dead one is back. The manual and 474 now say so. The tester's script requires reads in that state, and so was not kept.

**Test.** `flushes::once_it_has_lost_its_vote_it_says_why_it_cannot_stand_in_for_another`, which fails without the new message.

**What failed.** Nothing was tried before this.

**Cost.** None.
