# 149. Feeds stayed on a leader whose disk hung, and said idle

Status: fixed
Found by: the tester of the clients

**How it showed.** Commits and reads had moved to the new leader, and feeds got empty batches from the old.

**Cause.** A feed passed a read barrier only when it opened.

**Fix.** A feed goes on only while its node has passed a barrier in the last second. All feeds and health checks share that.

**Test.** `a_feed_ends_on_a_node_that_can_no_longer_answer_reads` never ended without the fix. `stuck/feed-stays-on-hung-leader` exits 0.

**Cost.** About one barrier a second on a node with feeds. Feeds end while a partition has no leader, and both clients open them again.
