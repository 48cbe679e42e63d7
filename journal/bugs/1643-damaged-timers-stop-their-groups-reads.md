# 1643. Damaged timers stop all reads of their group

Status: open
Found by: a tester's reading

**Promise.** When a shard is damaged, other shards go on.

**How it shows.** On a partition's only copy, the tables of a range's first shard were overwritten. With timers, none of a group's 64 lanes could be read, and each error named the damaged file. With no timers about 60 could, as they could for a group whose keys came first in that table.
The lead was about the shard of a timer's *key*. That held: with such a shard damaged the timers ran, and about 60 lanes could be read. Three copies were not tried, where another should answer until the shard is repaired.

**Cause.** A read must know that its group has no late timer, and all of them lie in that shard.

**No fix was tried.** To answer anyway could show an expired key, which is a wrong answer. The cure is to keep each timer in its key's shard. That changes the stored form, and gives a group a queue in each shard to search and to move.

Expected to fail: stuck/damaged-timers-stop-their-groups-reads
