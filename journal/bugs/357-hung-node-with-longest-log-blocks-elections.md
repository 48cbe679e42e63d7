# 357. A hung node with the longest log blocked every election

Status: fixed
Found by: the tester of replication's newest fixes

**How it showed.** A leader's syncs hung with one commit on its way, and both followers restarted. No leader came for as long as the disk hung.

**Cause.** That node refused its vote to the shorter logs, and could not bid itself, since its own was not on its disk.

**Fix.** Once its log has not moved toward the disk for 5 s, a node asks of a candidate only what it has synced or knows to be committed. It has
acknowledged no more than that, so this is the vote that it would give after a power loss.

**Test.** `progress::a_leader_whose_disk_hangs_on_an_entry_that_reached_nobody_lets_the_others_elect`: without the fix no commit came. The
reproduction held three times, with commits after 8 s. A scratch build that never waited those 5 s passed 700 seeds of the storms.

**What failed.** Nothing was tried before this.

**Cost.** None.
