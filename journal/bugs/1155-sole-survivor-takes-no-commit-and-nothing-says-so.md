# 1155. Sole survivor takes no commit and nothing says so

Status: open
Found by: the tester of upgrades and alerts

**Promise.** P69 ("a waiting node gives the way out" in `cluster status`), P373 (`shardroot_leader`: "1 if it takes commits"), P374 ("Partition N takes no commits").

**Trigger.** The runbook "Two of three machines are gone", without `--one-copy`.

**Seen.** Every commit fails, as designed. But `shardroot_leader` is 1, so `ShardrootNoLeader` does not fire (13 minutes under a real Prometheus; only `NodeDown` did, for the two lost nodes, which an operator has by then silenced or unlisted). `cluster status` has only two `degraded` lines "is down": nothing `critical`, and no word that commits wait. 3 of 3, and the control holds.

**Cause.** The fix of 1008 added `Replica::bar_to_commits` (crates/server/src/cluster/mod.rs). Neither `Description` and `health::problems` nor `monitor::metrics::render` ask it. By reading, the other bar, an unwitnessed new partition, has the same gap.

Expected to fail: promise/sole-survivor-takes-no-commit-and-nothing-says-so
