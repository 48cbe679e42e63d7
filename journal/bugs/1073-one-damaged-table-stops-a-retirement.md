# 1073. One damaged table keeps every range in a retiring partition

Status: fixed
Found by: the tester of a pool on bad disks

**How it showed.** A lone pooled node had one garbled table. `cluster retire` moved none of its nine ranges, and blamed the lack of a target.

**Cause.** The weighing of a store failed as a whole when its sample met the damage, so the controller left that partition out.

**Fix.** A damaged copy is weighed by its size alone. Its own move is cancelled when it meets the damage (1072), so the others get their turn.

**Test.** `a_retiring_partition_keeps_only_its_damaged_range`, and `stuck/one-damaged-table-stops-a-retirement`.

**Cost.** The controller goes on trying the damaged range, at growing intervals.
