# 175. `apply` refused lines with many conditions

Status: fixed
Found by: the tester of the clients

**How it showed.** Valid lines failed as `overloaded`, alone on a node.

**Cause.** Its window charged nothing for a condition, and the client's queue 100 bytes.

**Fix.** It charges 128 bytes for each commit, operation and condition.

**Test.** `lines_with_many_conditions_wait_for_a_slow_node` had 299 lines refused without the fix. `promise/apply-refuses-many-conditions` exits 0.

**Cost.** None known; not measured.
