# 154. A Python client could depend on its first address for good

Status: fixed
Found by: the tester of the clients

**How it showed.** After `partitions()` alone, its own requests failed once that node was down.

**Cause.** Only the default router's own search could confirm that a seed belongs to partition 0.

**Fix.** Any answer or map confirms it.

**Test.** `test_the_default_partition_outlives_its_only_given_node` was refused without the fix. `stuck/python-default-needs-its-seed` exits 0.

**Cost.** None known; not measured.
