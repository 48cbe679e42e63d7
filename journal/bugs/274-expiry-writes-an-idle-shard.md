# 274. Under load, retention wrote to a shard in which nothing was due

Status: fixed
Found by: the review of 5e87bd0, as W9 of its list of promises

**How it showed.** A shard with 2,000 young keys got a `delete_range` that deleted nothing, while a caller committed to another shard. Its root changed.
With 500 keys it was left alone.

**Cause.** While callers committed, a pass read 1,024 keys of a shard. If none was due and there were more, it committed the operation anyway.

**Fix.** A shard is written only once a due key has been seen in it. That had been turned down, because 2 TB take about 11 hours to read in a tenth of the leader's time, and every
later shard would wait. Two things avoid the wait. A search that takes over 1,024 keys is set aside, and goes on between the steps of later passes. And those passes ask only for the versions
that have come of age since, so they read only the runs that can hold them. A rule of ten seconds thus reads the logs, while one search for older keys goes through the tables.

**Test.** `rules::under_load_only_shards_with_a_due_key_are_written_however_many_keys_come_before_it` fails without the fix. `promise/expiry-writes-an-idle-shard` holds.

**What was weighed.** Each table's oldest version was the plan, and was not built. Old members and young messages share every large table, so it would rule out almost none.
The runs' own `seq`s give the bound that matters, with no stored change.

**Cost.** After an open, an election or a new rule, the leader reads the rule's range in each shard that has no due key, as a quiet store always did. A due key that is rare, and lies in old tables, waits for that.
In one run of a debug build on three shared cores, with 2 million other keys in 64 shards and a caller committing, a new rule of 3 s deleted each of eight new keys after about 4 s. One older key in the last shard went 8.7 s after the rule was set.
