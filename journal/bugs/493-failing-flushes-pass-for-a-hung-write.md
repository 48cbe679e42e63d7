# 493. Beside a follower whose flushes fail, the loss of another node ends reads too

Status: partly fixed
Found by: the tester of replication's fixes
Last fix tried by: the tester of the last fixes, who only read it

**How it showed.** A follower's flushes failed until its logs were full, and later another node was killed. There was no leader and no read. That follower said that a write
had not returned, and to restart its machine. The entry of 474 said that reads go on.

**Cause.** Since 474 such a follower takes no entries, so it is demoted as one with a hung disk is. The two voters that are left are both needed. Before, it kept its vote
by passing its memory bound.

**Fix.** It names its flushes or checkpoints, and says to start the other nodes. The manual and 474 now state the wait.

**Second fix.** Such a follower keeps its vote, unless a node is being replaced. It can still vote, vouch and confirm reads, so its demotion gained nothing. Reads now outlast the loss of the other follower,
and commits go on once either node is mended.

**What is left.** A new leader serves only once a quorum has written its first entry, and this follower takes that only if it is within 8 MiB of it.

**Not built.** A new leader could serve reads with no entry of its own, if it knows its whole log to be committed. That would pass the script, whose load has ended by then, and help nobody under load.
There the last entries are on the new leader alone. If the old one had synced them they were confirmed, and a read must show them. If not, they have one copy, and no read may. Only the two failed nodes can settle that.
With a catalogue the reads would also end with the lease, since a list needs a saved entry of its leader's term.

**Third fix.** A spare now replaces a node that has been behind on a failing disk for ten minutes, so the second fault must come within that time. `stuck/no-spare-for-failing-flushes-or-the-catalogue` tests it by hand, and `a_spare_replaces_a_node_that_has_been_behind_on_a_bad_disk_for_ten_minutes` in CI.

**Test.** `it_keeps_its_vote_so_the_later_loss_of_another_node_lasts_only_until_either_is_mended` and `but_it_gives_that_up_so_that_another_node_can_be_replaced`.
`a_follower_whose_flushes_fail_falls_behind_and_catches_up_once_they_work` asserted the demotion, and now asserts that it is not healthy. `once_it_has_lost_its_vote_it_says_why_it_cannot_stand_in_for_another` cuts it off to have it demoted.

Known issue: beside a follower whose logs are full because its disk fails its flushes, the loss of the leader can stop reads as well as commits, until either is mended.

Expected to fail: stuck/no-reads-beside-a-follower-with-failing-flushes
