# 492. `drain` passes beside a follower whose flushes would fail, and commits then stop

Status: partly fixed
Found by: the tester of replication's fixes
Last fix tried by: the tester of the last fixes, who ran it

**How it showed.** One follower's `tables` was immutable, and `drain` of the other exited 0. Commits stopped 8 MB after that node did. Before the fix of 474 they crawled on,
while the follower's memory grew.

**Cause.** The drain's trial tries only the commit log. A follower did not tell its leader that its background work failed.

**Fix.** It does, by the flag that it already sets for reads that fail. `drain` refuses while another voter, or the leader, has that flag or is damaged. No handover for a slow or
full disk goes to such a follower.

**Test.** `flushes::only_the_node_whose_flushes_or_checkpoints_fail_can_be_drained`, which fails without the refusal. `stuck/drain-passes-beside-failing-flushes` holds with `tried`.

**What is left.** The tester's own case, which that script still shows. Its 20 MB had called for no flush on any node, so none knew of the fault. The drain would have to make each voter
write a table, which was not tried.

**Cost.** A drain beside a damaged voter is refused until the repair.

Known issue: `drain` does not notice that another node's disk would fail a flush or a checkpoint, if none has been tried since the fault. Commits then stop once that node's logs are full, until the drained one is back. Check `cluster status` under load first, and keep restarts short.

Expected to fail: testing/cluster-sim/tests/cluster/flushes.rs::no_other_node_is_drained_beside_one_that_has_yet_to_try_a_flush
