# 1082. A move into a damaged shard cannot be cancelled, and then stops its sound source

Status: open
Found by: the tester of a pool on bad disks

**Promise.** P126: `--cancel` works until the take. P73: other shards go on. P129.

**Trigger.** As in `move-into-a-damaged-free-shard-never-ends`, with a group of 30 MB. The lone source then restarts.

**Seen.** `--cancel` fails with "shard 9's log is damaged and cannot be flushed". After the restart, a put to another group of the sound source fails too (20 s). 3 of 3; the control holds.

**Cause (by reading).** `Edits::cancel` deletes in the copy's shards in the same commit, and `Round::apply` refuses any operation on an overfull shard. The source's `vouch` needs a reconcile, whose verdict at the target has the same cancel.

Expected to fail: stuck/damaged-target-stops-its-healthy-source
