# 1259. A copy on an old disk gets an erased value that this disk never had (the rest of 1237; not a regression)

Status: fixed
Found by: the tester of the fixes of connections and backups

**Promise.** P221, P216: after `erase` and then `--history`, no value is left.

**Trigger.** A follower's disk is copied. Later a value is written and erased, and leaves every file. The follower then starts on that copy, as after a VM's rollback. As in 1237, the leader must still hold those entries.

**Seen.** 3 of 3 on 1f56811c, and 2 of 2 on fd5f8b51. The value is in that node's live shard log after six times `--history`. The control keeps the disk, and holds.

**Cause.** `Feed::start` (`replication/src/leader/followers/feed.rs`) asks `was_compacted()` only if `start.index == 0`. Any other follower from before the compaction replays the put and the delete from `Recent`, which has no limit of time, and nothing compacts it. The mark could hold the compaction's index, so that every follower below it is sent for an image. By reading, a disk from between the put and the erasure keeps the value too.

That reading was right, and an image does not help either: a node that fetches one keeps its own tables wherever it can.

**Fix.** A compaction is [an entry of the log](../groups/ordered-compactions.md). Each shard that it names owes one until it has been compacted, through restarts and images. Entries before it leave memory with history.

**Test.** `erasure.rs` among the cluster's simulations starts each earlier copy of a follower's disk and searches all files, and has seeded storms of crashes and old disks. `a_copy_that_misses_an_erasure_compacts_by_itself_when_it_is_back` runs the command. `secure/old-disk-replays-an-erased-value` holds.

**Cost.** One record for each request, and two bytes for each written shard in a manifest. A compaction from before the partition's floor was 5 is in no log, so a disk from before that still needs `compact`.
