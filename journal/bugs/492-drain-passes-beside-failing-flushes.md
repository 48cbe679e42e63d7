# 492. `drain` passes beside a follower whose flushes would fail, and commits then stop

Status: fixed
Found by: the tester of replication's fixes
Last fix tried by: the tester of the last fixes, who ran it

**How it showed.** One follower's `tables` was immutable, and `drain` of the other exited 0. Commits stopped 8 MB after that node did. Before the fix of 474 they crawled on,
while the follower's memory grew.

**Cause.** The drain's trial tries only the commit log. A follower did not tell its leader that its background work failed.

**Fix.** A drain has every voter [try each of its folders](../storage/disk-health.md), and waits for the verdicts. It refuses while another voter's disk fails or hangs, or is the only full one.
No handover for a slow or full disk goes to a follower whose disk fails.

**Test.** `dead_disks::a_drain_tries_every_folder_of_every_other_voter` and `only_the_node_whose_disk_is_full_can_be_drained` fail without it. `stuck/drain-passes-beside-failing-flushes` holds.

**What failed.** The first fix passed on only failures that had happened. The tester's 20 MB had called for no flush, so no node knew of one.

**Cost.** A drain takes ten more syncs on each node. Beside a damaged voter it is refused until the repair.
