# 915. Recreations in turn keep the older copy

Status: fixed
Found by: the tester of stress

**How it showed.** Two lost partitions were recreated in turn. A key had the first backup's value, though the second backup had a later one.

**Cause.** A reconcile asked only the partitions that were listed for the range. The second had dropped its copy since its backup, so it was not, and the first revived its own.

**Fix.** A reconcile that would revive a copy first lists every partition, also one that is being recreated.

**What was not built.** To let the later copy win afterward would lose what the revived one had saved meanwhile.

**Test.** `races::no_copy_is_revived_while_a_partition_that_may_have_a_later_one_is_unheard`.

**Cost.** A revival waits until every partition answers.
