# 1922. `cluster status` blamed a sound disk when a lease had ended

Status: fixed
Found by: the tester of the regions' fixes

**How it showed.** It said that a node takes too long to save what its partition has committed.

**Cause.** That was said of any node whose reads were overdue. A leader with no lease answers none of their questions.

**Fix.** It is said only if an answer waits for entries to be saved. Otherwise the node says that no leader confirms its reads.

**Test.** `a_node_whose_leader_has_no_lease_does_not_blame_its_own_disk` in `testing/cluster-sim/tests/cluster/leases.rs`.

**Cost.** None.
