# 101. Both clients saved into another cluster that had one of their first addresses

Status: fixed
Found by: the tester of the clients

**How it showed.** After a `replace`, the old address went to a second cluster. The first use of `partition(1)`, or of a fork, got its receipts there.

**Cause.** A new route asked the seeds first, and took whichever store answered. A stranger's generation and map were kept too.

**Fix.** `NodeInfo` names the cluster. The first node that serves pins it, for forks and siblings too, and every answer to `Locate` is judged before
anything is learned from it. Where a side has no nonce, the store's id decides, or else whether the node's map has one of our nodes. A stranger counts
as down, and is an error only if it has a member's address and no member answers.

**Test.** `another_cluster_at_a_retired_address_gets_nothing_and_changes_nothing`, with and without nonces, and
`test_a_stranger_at_a_retired_address_is_passed_over`. Both failed without the fix. `lose/client-saves-into-another-cluster` exits 0.

**Cost.** One field. Among nodes of 0.2.0 the check costs a call to `Map`, and a stranger that has taken two addresses of one stale placement would
pass it. Nothing else tells those apart, so the steps of the upgrade say to give no retired address to another cluster until then.
