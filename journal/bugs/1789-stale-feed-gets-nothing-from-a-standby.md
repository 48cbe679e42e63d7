# 1789. A feed with `max_stale` never gets a commit from a standby

Status: open
Found by: the tester of regions

**Trigger.** Plain use, with no fault. A client in the standby region follows a group with `max_stale`.

**How it showed.** 2 of 2: no commit comes in 30 s. The feed gives empty batches that say `caught_up`, and at each timeout `Unavailable`: "this node is a standby". `shardroot watch --max-stale` gets none either. Without `max_stale` the commit comes (1 of 1).

**Cause.** `vouch` in `crates/server/src/service/history/fan/mod.rs` calls `vouch_for` with an empty header. That calls `streaming`, which admits a standby only if the header has `max_stale`. So the shared read fails for every feed. The client then picks the nearest copy again.

**Fix** (not tried). Have the shared read check `serving`. Each feed already checks `streaming` with its own header, in `pass_on`. Add a test in which a feed's nearest copy is a standby.

**Elsewhere.** `mirror` and the gateway's `watch` use the same feed.

**Test.** `stuck/stale-feed-gets-nothing-from-a-standby`, which is expected to fail.
