# 226. On a disk that another program filled, small deletes used up the room for all deletes

Status: fixed
Found by: the tester of the store's fixes

**How it showed.** After one delete in each of 1,840 shards, no range delete was taken.

**Cause.** Each opened a log of one block. No review counted that block or acted below 4 KiB, and the reserve had no block for
each of 4,096 shards.

**Fix.** On a full disk any garbage counts, and under half a floor so does the block of each log and newer run. The reserve holds
four blocks for each written shard, since a large shard is not rewritten for one block.

**Test.** `full_disk::last_room::small_deletes_in_many_shards_leave_room_for_those_that_free_space` failed without the fix. The tester's script holds.

**Cost.** The reserve of a store with 4,096 written shards is 64 MiB, where it was 16.
