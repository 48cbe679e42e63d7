# 1061. A salvaged store's emptied copy outbids the source's complete one

Status: open
Found by: the tester of a pool on bad disks

**Promise.** failures.md: after a recovery "the latest complete copy serves" a range. P127, P118: the source keeps its copy so that a target's loss costs nothing.

**Trigger.** A group moves to a lone partition. That loses power under load, with one garbled sector in a record of the move that a checkpoint has passed. `salvage --accept-data-loss`, start.

**Seen.** The group is served with 0 of its 200 keys, all saved before the move, on another disk. The source's complete copy turns from `sealed` to `left`, so it goes after the linger. No command makes it serve. `salvage` names only "shard 9 to seq 0", and no group.
The control (no checkpoint past the record) revives the source's copy, with all keys.

**Cause.** `Unsynced::take_due` syncs the lowest shards first, so the deed in shard 0 stays while `set_shards_back` takes the data's shard to before the take. `decide` (groups/src/reconcile.rs) takes any deed for complete, and its tenure is the highest.
A copy with a shard that went back behind its tenure should count as incoming, or at least lose to any other complete copy.

Expected to fail: lose/salvage-outbids-the-complete-copy
