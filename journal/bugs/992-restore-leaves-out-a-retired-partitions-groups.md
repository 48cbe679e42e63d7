# 992. A restore to a time leaves out the groups of a retired partition

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** A restore to a time when a retired partition held groups exited with 0 without them, if its backups were removed, or it had been recreated before it retired.

**Cause.** No backup passed for no groups, and one store's `seq` was compared with another's.

**Fix.** That `seq` counts only in the store and epoch that were retired. The chosen roots must have every position, and a copy that was sealed for a partition with no root does not count.

**Test.** Script in CI: lose/restore-leaves-out-a-retired-partitions-groups

**Cost.** None beyond 978's.

**Not chosen.** To refuse whenever a retired partition has no backups would refuse every later time too.
