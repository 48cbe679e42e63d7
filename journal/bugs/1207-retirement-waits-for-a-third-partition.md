# 1207. `retire` fails beside a third partition that is down, and names other causes

Status: fixed
Found by: the tester of the fixes of moves

**Promise.** P137. The wait is an admitted cost (pool.md), so the find is only the message.
**Trigger.** A group has moved from partition 2 to 1. Partition 2 dies while its old copy lingers. Partition 1 is retired, and 0 has room.
**Seen.** All other ranges leave. `retire` exits 1: it "needs another with all its nodes, room and a free shard, and a damaged range cannot leave". None of that applies. 3 of 3. The control holds, and before the fix (cec19030) it ended in 3 s.
**Cause.** `Pool::begin` gives up on any silent member, and `retire` does not know that reason.

**Fix.** The message gives that reason too, and names the partitions that lack nodes.

**Cost.** None. The wait stays.

Script in CI: stuck/retirement-waits-for-a-third-partition
