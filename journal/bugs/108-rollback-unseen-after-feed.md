# 108. A `seq` seen through a feed or `info` was not remembered

Status: fixed
Found by: the tester of the clients

**How it showed.** After a rollback, such a client read older data with no error.

**Cause.** Only reads, dumps and receipts raised the highest `seq` seen.

**Fix.** Feeds, proofs, `SeqAt` and Python's `info` and `Locate` raise it too.

**Test.** `a_seq_from_a_feed_counts_as_seen` and `test_a_rollback_is_noticed_by_all_that_saw_the_commit_and_for_good` failed without the fix.
`wrong/rollback-unseen-after-feed` exits 0.

**Cost.** None known; not measured.
