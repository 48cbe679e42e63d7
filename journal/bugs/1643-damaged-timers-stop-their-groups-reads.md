# 1643. Damaged timers stop all reads of their group

Status: fixed
Found by: a tester's reading

**Promise.** When a shard is damaged, other shards go on.

**How it showed.** On a partition's only copy, the tables of a range's first shard were overwritten. With timers, none of a group's 64 lanes could be read, and each error named the damaged file. With no timers about 60 could, as they could for a group whose keys came first in that table.
The lead was about the shard of a timer's *key*. That held: with such a shard damaged the timers ran, and about 60 lanes could be read. Three copies were not tried, where another should answer until the shard is repaired.

**Cause.** A read had to know that its group had no late timer, and all of them lie in that shard.

**Fix.** Each key's deadline is also [in its own shard](../groups/timer-index.md). A read that cannot tell whether its group has late timers looks there. The range's timers still cannot run until that shard is repaired, so reads of a key that is due wait.

**Test.** Script in CI: stuck/damaged-timers-stop-their-groups-reads. It reads 60 of 64 lanes, and 62 with `lanes`.

**Cost.** One more key for each timer.
