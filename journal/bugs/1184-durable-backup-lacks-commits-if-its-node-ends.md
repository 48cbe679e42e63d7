# 1184. Durable backup lacks commits if its node ends

Status: open
Found by: the tester of the record

**Promise.** backup.md: `--durable` copies all that the node has saved, and also reads a crashed node.
**Trigger.** A lone node crashes within the second that the fix of 1144 waits.
**Seen.** Exit 0 at seq 200, though seq 300 was returned before the backup began: 2 of 2. It says stale `no_node`, just as the control does, which has all 300. 0.4.0 exits 1.
**Cause.** `all_saved` (crates/cli/src/commands/backup.rs) sleeps after `Locked`, and never tries `Snapshot::durable` again. With no stamp, `Observer::pin` takes 0 for what is saved.

Expected to fail: promise/durable-backup-lacks-commits-if-its-node-ends
