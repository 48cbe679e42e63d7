# 1065. A recreation brings back a pool-wide rule that a restore undid, and healthy partitions delete by it

Status: open
Found by: the tester of restores and recoveries

**Promise.** Guarantee 8, nothing goes unasked; rules.rs: no recovery may "bring back a removed rule in partitions that had no fault".
**Trigger.** `cluster restore --at` undoes a mistaken `retention set --groups`. Before its first backup in the new epoch, partition 1 is lost and recreated by the manual. Later any other pool-wide rule is set. (The script starts the restored nodes without `--backup-to`, in place of a long first backup.)
**Seen.** The recreation needs no flag. `retention list --groups` shows the undone rule again. After the next `retention set`, the key in partition 0 is deleted.
**Cause (by reading).** `add-partition --recreate` accepts a seed from an earlier generation than the lost placement's, that is, from the undone history (`cluster restore` has such a check, `is_outdated`). `Pool::editions` takes the highest `edition`, even from a record of an old origin, and editions do not leap at a restore.

Expected to fail: lose/recreation-spreads-an-undone-rule
