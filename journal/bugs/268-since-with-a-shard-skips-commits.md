# 268. `watch --since` with `--shard` skipped commits after a step back of the clock

Status: fixed
Found by: the tester of the last fixes

**How it showed.** Shard 1 had commits after the time, the dates went back 30 s, and shard 2 had three. `--shard 2` printed none of them.

**Cause.** Leading commits are dropped until a later date is seen, and a filtered feed never saw the other shard's.

**Fix.** The command reads all shards until the first later commit, and opens the filtered feed there.

**Test.** `wrong/since-with-a-shard-skips-commits`, which needs a moved clock, failed before and holds.

**What failed.** The fix of 132 brought this to `--dir`.

**Cost.** The feed is opened twice, and a shard that is out of range is reported only at the first later commit.

Script in CI: wrong/since-with-a-shard-skips-commits
