# 274. Under load, retention writes to a shard in which nothing is due

Status: open
Found by: the review of 5e87bd0, as W9 of its list of promises

**How it showed.** A shard with 2,000 young keys got a `delete_range` that deleted nothing, while a caller committed to another shard. Its root changed.
With 500 keys it was left alone.

**Cause.** While callers commit, `retention/pass.rs` reads 1,024 keys of a shard. If none is due and there are more, it commits the operation anyway.

**What was weighed.** Nothing was built. Nothing records the oldest version of a pattern's keys, so only reading a shard's whole range shows that none is due.

| Option | Why not |
|---|---|
| Read on, as a quiet store does | A pass may take a tenth of the leader's time. At 500 MB/s, 2 TB then take 11 hours, after each election. Every later shard's expiry waits for that, so a rule of a day would be late by half its age, where 4% is promised |
| Leave the shard for a later pass | A due key behind 1,024 young ones would stay for as long as the load lasts |
| Read on only in shards that callers have not changed | The same as the first, on a store whose shards are mostly cold |
| Keep each pattern's oldest version in each table | It would work for tables written after the rule was set. It is a new format, and older tables must still be read |

So the choice is between a late deletion and one needless entry in a shard's log for each pass. The entry harms less.

Known issue: while callers commit, retention may write to a shard of over 1,024 keys in which none is due, up to 64 times in each period of a rule's age. No key is deleted by that.

Expected to fail: promise/expiry-writes-an-idle-shard
