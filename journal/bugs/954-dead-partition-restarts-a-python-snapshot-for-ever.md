# 954. Dead partition restarts a python snapshot for ever

Status: open
Found by: the tester of the clients

**Promises:** P198, P41.

**Trigger:** any one partition is down. A Python consumer of the pool's feed needs longer than its timeout to take in one dump. With the defaults that is 30 s for 256 MB, or for one larger range.

**Seen (3 of 3):** with a 3 s timeout and 20 MB, it never got the healthy partition's keys in 40 s, and was reset at each timeout.

**Control:** with none down, all keys come, with no reset.

**Cause:** `GroupWatch::next` gives `Unavailable` at each timeout, and can go on. But `follow` in `_blocking.py` and `_asyncio.py` is a generator, which that exception ends, for all groups. A new feed from the cursor must start its dumps again. Only the command `watch` carries on.

**The finder's proposal:** in `hosted::Feed::next`, go on after `Unavailable` in a pool's feed, and name the waiting partitions in the batch. Or return iterators that survive errors.

**Elsewhere:** by reading, TypeScript's `#batches`.

Expected to fail: stuck/dead-partition-restarts-a-python-snapshot-for-ever
