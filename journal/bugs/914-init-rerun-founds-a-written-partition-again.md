# 914. Init rerun founds a written partition again

Status: fixed
Found by: the tester of stated limits

**How it showed.** `cluster init` was interrupted. Partition 0 took a commit, and restarted without its volume. The rerun exited 0, and the key was absent.

**Cause.** The partition served before any node outside it knew of it, so the rerun found nothing.

**Fix.** `init` and `add-partition` mark each plan as `unwitnessed`, and such a partition takes no caller's commit. A node that a rerun is sure to ask clears the mark
when it hears of the created partition. The leader and the command both seek that. A cluster of one partition with no catalogue has no such node, and no mark.

**Test.** `fleet::reruns::the_first_partition_saves_nothing_until_another_knows_of_it`.

**Cost.** After an interrupted `init`, partition 0 refuses commits until the rerun. A placement has one more field, which a node of 0.4.0 drops.
