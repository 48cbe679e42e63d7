# 907. Returning node is overwritten

Status: fixed
Found by: the tester of stated limits

**How it showed.** A lost node returned after a forced recovery, and its only copy of a saved commit was overwritten.

**Cause.** The leader compared only what the follower knew to be committed, and a store that did not open was always fetched again.

**Fix.** Across eras the whole log is compared. The `replica` file records the last era in which it was, and a store that does not open is replaced only in that era. Operators must now empty some directories that held nothing saved.

**Test.** `epochs::a_lost_node_keeps_commits_that_it_never_knew_were_saved` and `epochs::a_store_that_does_not_open_is_replaced_only_if_it_was_of_this_epoch`. `healing::two_damaged_copies_are_two_lost_disks_and_are_left_as_they_are` failed with the fix, since it required the overwriting, and now forbids it.

**Cost.** A node whose last entries the others lack is no survivor of a recovery.
