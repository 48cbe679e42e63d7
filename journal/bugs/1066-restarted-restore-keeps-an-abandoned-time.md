# 1066. A restore that is started over gives some partitions the abandoned run's time

Status: open
Found by: the tester of restores and recoveries

**Promise.** restore.md: a restore "never falls back to an older backup by itself"; newest backups are "up to a period apart"; a partition restored after its last backup needs `--accept-data-loss`.
**Trigger.** `cluster restore --take-over --at T` is interrupted (a node crashes) after partition 0 was created. The operator wants the newest backups instead, is told "Run that again, or empty all of their directories", empties them, and runs it with no `--at`.
**Seen.** Exit 0 with no `--accept-data-loss`. Partition 0 is at T, however old, and partition 1 at its newest backup. The abandoned run had no catalogue, so it never served a group.
**Cause (by reading).** A created partition takes its place over at once, so T's root is its newest backup. `Archive::root` takes it. The saved map shows that the restore never ended (every placement has its `intent`, and the others have `version` 0), but `root` ignores `intent`, and `served` filters out version 0, so the others are not called outdated either.

Expected to fail: lose/restarted-restore-keeps-an-abandoned-time
