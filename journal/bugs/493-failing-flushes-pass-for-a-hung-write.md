# 493. Beside a follower whose flushes fail, the loss of another node ends reads too

Status: partly fixed
Found by: the tester of replication's fixes
Last fix tried by: the tester of the last fixes, who only read it

**How it showed.** A follower's flushes failed until its logs were full, and later another node was killed. There was no leader and no read. That follower said that a write
had not returned, and to restart its machine. The entry of 474 said that reads go on.

**Cause.** Since 474 such a follower takes no entries, so it is demoted as one with a hung disk is. The two voters that are left are both needed. Before, it kept its vote
by passing its memory bound.

**Fix.** It names its flushes or checkpoints, and says to start the other nodes. The manual and 474 now state the wait.

**What is left.** The wait itself, which the fix of 474 caused. It ends when the dead node is back. Keeping that follower's vote was not tried, since it would change who is demoted.

**Test.** `flushes::once_it_has_lost_its_vote_it_says_why_it_cannot_stand_in_for_another`, which fails without the new message.

**What failed.** Nothing was tried before this.

**Cost.** None.

Known issue: A follower whose disk fails its flushes loses its vote once its logs are full. If either other node then goes down, there are no reads or commits until that node is back, even if the disk is mended. Mend or replace such a follower as soon as `cluster status` names it.

Expected to fail: stuck/no-reads-beside-a-follower-with-failing-flushes
