# 958. Lost node removes the recovery's survivor

Status: fixed
Found by: the tester of replication

**How it showed.** A lost node's hello stopped the new epoch's only node.

**Cause.** A removal was believed from any epoch.

**Fix.** A removal counts only while the node's term is in no later era than its reporter's log.

**Test.** `epochs::a_removal_of_an_ended_epoch_removes_nobody`.

**Cost.** None.
