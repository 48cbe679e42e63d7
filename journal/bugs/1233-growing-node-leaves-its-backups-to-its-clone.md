# 1233. A growing node leaves its backups to its clone

Status: fixed
Found by: the tester of the fixes from 1147 on, by reading

**How it showed.** While another holder renewed the lease of its backups, a lone node with two learners never took it back. So it made no backup, and could find no fork. The test writes that lease itself, and runs no clone.

**Cause.** The schedule took any holder for a peer if the partition had other members, and learners are members.

**Fix.** The only voter contests the lease, as a lone node does.

**Elsewhere.** Reads and dumps that meet damage also count learners. By reading, that is right: one that has caught up can answer, behind its own read barrier, and one that has not gives an error.

**Test.** `a_growing_node_does_not_leave_its_backups_to_a_clone`.

**Cost.** None seen.
