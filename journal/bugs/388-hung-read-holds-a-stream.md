# 388. A feed or a dump waited for ever on a node whose read hung

Status: fixed
Found by: the tester of the clients and connectors
Last fix tried by: the tester of the store's fixes, who reran its script

**How it showed.** A node knew that it had stalled, and both peers were well. `watch --follower-reads` printed 1 of 11 commits and `dump` 393 of 801 lines, and neither ended in 100 s.

**Cause.** Bugs 149 and 272 by another way in. A stream looked at its node only between reads, and waited for each read without a limit.

**Fix.** A read for a feed, a dump or a proof that has taken 2 s ends as `UNAVAILABLE` if the node reports a stall. Both clients then open a feed on another copy. Reads that return are still served, so a sole voter with one bad file goes on. Opening the observer now takes a reader's turn too, so that hung opens cannot take every thread.

**Test.** `a_read_that_does_not_return_is_given_up_once_the_node_has_stalled` ran out of time without the fix. `stuck/hung-read-holds-a-stream-for-ever` holds, also with `dump`.

**Cost.** A dump can be cut by one slow read on a node that has stalled for another reason.

**On a lone node.** That fix left out a lone node and a partition with `replicas = 1`, as the tester of the clients found: only a replica watched its reads. There a feed and a dump still
waited after 30 s, while `cluster status --check` passed. Such a node now looks at its reads twice a second, and has stalled while one has hung for 5 s.
`a_node_with_no_replica_has_stalled_while_a_read_hangs` failed without that. `stuck/hung-read-on-a-lone-node-passes-for-health` holds in its four forms.

That has a cost too. A lone node fails `/readyz` while a read hangs. A feed that is opened again meets the same read, so after eight tries it has taken every reader's turn, and the node's other
feeds, dumps and proofs fail until the disk answers.
