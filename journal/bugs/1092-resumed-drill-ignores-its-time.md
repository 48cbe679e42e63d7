# 1092. Under another cluster name, a rerun with no `--at` keeps the first run's time (277 by another way)

Status: open
Found by: the tester of restores and recoveries

**Promise.** restore.md: the command refuses if "a rerun has another `--at`".
**Trigger.** `cluster restore --at T` under another name is killed before a partition is created. It is run again with no `--at`.
**Seen.** 3 of 3, control holds: exit 0, with T's data. It does log a warning that the partition "keeps seq N". Low severity.
**Cause.** `takes_earlier_roots` looks only at this run's `at`, and no plan has recorded the first run's yet.

Expected to fail: promise/resumed-drill-ignores-its-time
