# 1186. `ranges` waits for a partition that was never created

Status: fixed
Found by: the list of admitted faults

**How it showed.** `add-partition` failed on its new node's disk. From then on `ranges` waited for its whole timeout, and failed (P123). Under 0.4.0 a refused plain store did so too.

**Cause.** The plan stays in the map, and `ranges` asked every partition there.

**Fix.** It leaves out one that is only planned, as the nodes do. `watch --groups`, `compact` and `retention list` were tried, and do not wait.

**Test.** `ranges_are_listed_after_a_partition_could_not_be_created`.

**Cost.** None.
