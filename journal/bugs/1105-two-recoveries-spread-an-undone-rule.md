# 1105. An undone pool-wide rule still comes back, and deletes, if the other partition is forced on (1065 by another way)

Status: open
Found by: the tester of the fixes of recoveries

**Promise.** Nothing is deleted unasked.
**Trigger.** `cluster restore --at` undoes a rule. Before the first new backup, one outage takes partition 1 and two nodes of partition 0. 0 is forced on with all its commits, and 1 is recreated. No `retention set` is needed. It takes a pool in which every partition is recovered at once.
**Seen.** Partition 0 inherits the undone rule and deletes its key, 2 of 2. The control holds.
**Cause.** `editions` in groups/src/rules.rs: no record is of its present epoch, so the highest edition wins. A restore's inherited record keeps its low edition. Editions could leap or follow the clock at a restore.

Expected to fail: lose/two-recoveries-spread-an-undone-rule
