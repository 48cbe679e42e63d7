# 309. `watch --since` reported a shard out of range late

Status: fixed
Found by: a tester's lead

**How it showed.** It said so only once a later commit had come. With `--no-follow` and no such commit it exited 0.

**Cause.** Since the fix of 268, the feed has no filter until then.

**Fix.** The shards are checked at the start.

**Test.** `stale_watches::a_watch_since_a_date_refuses_a_shard_out_of_range_at_once`. Without the fix the command succeeded.

**Cost.** None.
