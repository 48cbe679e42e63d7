# 19. An old node kept the lease of a restored cluster

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** An old machine that booted after `cluster restore --take-over` went on renewing the lease, and the restored
cluster never backed up.

**Cause.** The place refused old nodes only once the new ones had made a backup, and those waited for a lease that never lapsed.

**Fix.** A holder of a later generation or epoch of the same partition takes the lease at once. An earlier one never takes it, and
counts a failure. The epoch follows the lease's body, where old readers pass over it. `backup --take-over` puts the lease in its
own name, which is the way back.

**Test.** `a_restored_cluster_takes_the_lease_from_an_old_node_that_comes_back`. With the binary of 5e87bd0 it gives up waiting
for the backup. `lose/old-node-keeps-backup-lease` exits 0.

**Cost.** A few bytes in each lease. A node of 5e87bd0 does not know the rule, but cannot take back a lease that is being renewed.
