# 1259. A copy on an old disk gets an erased value that this disk never had (the rest of 1237; not a regression)

Status: open
Found by: the tester of the fixes of connections and backups

**Promise.** P221, P216: after `erase` and then `--history`, no value is left.

**Trigger.** A follower's disk is copied. Later a value is written and erased, and leaves every file. The follower then starts on that copy, as after a VM's rollback. As in 1237, the leader must still hold those entries.

**Seen.** 3 of 3 on 1f56811c, and 2 of 2 on fd5f8b51. The value is in that node's live shard log after six times `--history`. The control keeps the disk, and holds.

**Cause.** `Feed::start` (`replication/src/leader/followers/feed.rs`) asks `was_compacted()` only if `start.index == 0`. Any other follower from before the compaction replays the put and the delete from `Recent`, which has no limit of time, and nothing compacts it. The mark could hold the compaction's index, so that every follower below it is sent for an image. By reading, a disk from between the put and the erasure keeps the value too.

No fix was tried, for lack of time.

Known issue: a replica that starts on an old disk can get an erased value back from its leader's recent entries, and keep it on disk. No read shows it. Erase with a purge, or `compact` again after such a start.

Expected to fail: secure/old-disk-replays-an-erased-value
