# 1129. A lone partition that is recreated on a new disk forks its backups (NEW with 54cf177f, the fix of 1086)

Status: open
Found by: the tester of the fixes of letters

**Promise.** "a lone store needs `backup --take-over` once, and a recreated partition does not" (restore.md).
**Trigger.** The manual's recipe after a lost disk: `restore`, then `add-partition --recreate`, with `replicas = 1`.
**Seen.** `fork-1`: b2 2 of 2. `control` and ci2 hold. In a storm the node then logged failed backups and prunes, and the next `restore` of that partition was refused.
**Cause.** backup/src/line.rs `continued` doubts other hardware even for the same partition in a later epoch.
**Way out.** Doubt a cluster's partition only if `same_epoch`. By the code, `cluster restore` of lone partitions on new machines meets it too.

Expected to fail: promise/recreated-lone-partition-forks-its-backups
