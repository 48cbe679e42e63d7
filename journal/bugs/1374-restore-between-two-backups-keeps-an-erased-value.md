# 1374. A store that is restored to a root between two backups keeps an erased value in its files

Status: fixed
Found by: the fixer of 1259, by reading

**Promise.** retention.md: after a compaction and the history's time, no file has the deleted value.

**Trigger.** A value is backed up, deleted and compacted away. The store is restored to a later root that is not a backup's own. No read shows the value, but a table had it until some merge. The control, at the next backup's root, held.

**Cause.** Such a restore installs the earlier image and replays history, which has commits and no compactions.

**Fix.** The later backup's image says which shards were compacted since the earlier one. The restored store owes those, and pays in the background once it is opened. If that image cannot be read it owes all.
A lone store has no orders in its log, so it now records a requested compaction in the same field. The backups of a partition that still has a member of 0.5.0 have no such field.

**Test.** `a_replay_past_a_compaction_leaves_the_store_owing_it`, and the script, which failed before the fix. No tester has tried the fix.

**Cost.** Those shards are rewritten once, also if their compaction came after the restored root.

Its script: secure/restore-between-two-backups-keeps-an-erased-value
