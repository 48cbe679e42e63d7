# 2001. `erase` rewrites all of its group's range

Status: open
Found by: the fixer of the letters

**How it showed.** In `testing/stress/many_groups.py`, one erasure took 0.50 and 0.59 s among five million groups. That is four to five times as long as among a thousand, and the target is twice. It stays under the other target, 1 s.

**Cause.** An erasure takes the values out of every copy's tables before it returns. A group's lanes may lie in any shard of its range, so it compacts them all, and there they held 78,000 groups. This is by reading and by the script's count, and was not profiled. Its search for letters no longer grows (1773).

**Fix.** None was built. To compact only the shards that have had the group's keys would gain at most the range's number of shards, which was four. The work stops growing only if a compaction can rewrite part of a shard.

**Test.** `stuck/erase-rewrites-all-of-its-range`, which counts the bytes, and is expected to fail.

**Cost.** None.
