# 1789. A feed with `max_stale` never gets a commit from a standby

Status: fixed
Found by: the tester of regions

**Trigger.** Plain use, with no fault. A client in the standby region follows a group with `max_stale`.

**How it showed.** 2 of 2: no commit comes in 30 s. The feed gives empty batches that say `caught_up`, and at each timeout `Unavailable`: "this node is a standby". `shardroot watch --max-stale` gets none either. Without `max_stale` the commit comes (1 of 1).

**Cause.** `vouch` in `crates/server/src/service/history/fan/mod.rs` calls `vouch_for` with an empty header. That calls `streaming`, which admits a standby only if the header has `max_stale`. So the shared read fails for every feed. The client then picks the nearest copy again.

**Fix.** The shared read is admitted on a standby. Each feed is still judged by its own header.

**Test.** `a_standby_feeds_a_caller_that_may_be_stale` in `crates/cli/tests/cli/fleet/regions.rs`. The script, `stuck/stale-feed-gets-nothing-from-a-standby`, holds.

**Cost.** None.
