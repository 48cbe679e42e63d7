# 1088. A salvage that sets back only shard 0 loses a whole range, whose own shard is sound

Status: open
Found by: the tester of a pool on bad disks

**Promise.** failures.md: "only the shards that still needed it go back, and the command names each one. The other shards keep their parts".

**Trigger.** A group moves to a busy lone partition, and the source drops its copy. Power fails, and one sector of the take's record is garbled after a checkpoint has passed it. The script has `--linger 0s`: the drop must come while shard 0's log is unsynced.

**Seen.** `salvage` keeps the last `seq`, and names only shard 0. After the start the range is `lost`, with 0 of 200 keys, and `--accept-data-loss` is the only way on. 4 of 4; the control (nothing garbled) holds.
Once, with a linger of an hour: the source's copy was revived, and 100 later keys were gone, though their shard had not been set back.

**Cause (by reading).** `set_shards_back` (store/src/image/salvage/setbacks.rs) treats the deeds' shard as any other. With the deed gone, nothing names the copy, and `s/copies` goes back, so its number is given out again. `salvage` knows nothing of pools, and names no range or group.

Expected to fail: lose/salvage-of-the-deeds-drops-a-whole-range
