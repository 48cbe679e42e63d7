# 388. A feed or a dump waited for ever on a node whose read hung

Status: partly fixed
Found by: the tester of the clients and connectors

**How it showed.** A node knew that it had stalled, and both peers were well. `watch --follower-reads` printed 1 of 11 commits and `dump` 393 of 801 lines, and neither ended in 100 s.

**Cause.** Bugs 149 and 272 by another way in. A stream looked at its node only between reads, and waited for each read without a limit.

**Fix.** A read for a feed, a dump or a proof that has taken 2 s ends as `UNAVAILABLE` if the node reports a stall. Both clients then open a feed on another copy. Reads that return are still served, so a sole voter with one bad file goes on. Opening the observer now takes a reader's turn too, so that hung opens cannot take every thread.

**Test.** `a_read_that_does_not_return_is_given_up_once_the_node_has_stalled` ran out of time without the fix. `stuck/hung-read-holds-a-stream-for-ever` holds, also with `dump`.

**Cost.** A dump can be cut by one slow read on a node that has stalled for another reason.

**What is left.** A lone node reports no stall, and a partition with `replicas = 1` runs as one. There the feed printed 1 of 11 commits and the dump 393 of 801 lines, and both still waited after 30 s,
while `cluster status --check` passed. The feed did the same on a node in no cluster. With no read hung, all three came whole. The tester of the clients found the case of `replicas = 1`. No fix was tried.

Known issue: on a lone node, or in a partition with `replicas = 1`, a disk read that hangs leaves feeds and dumps waiting past their `--timeout`, while `cluster status` says healthy. Run three copies, or give such callers a time limit of your own.

Expected to fail: stuck/hung-read-on-a-lone-node-passes-for-health (race)
