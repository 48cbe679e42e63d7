# 938. Spare raises a ticket for ever

Status: open
Found by: the tester of replication

**P376.**

**Trigger.** Plain use, as operations.md says: "Now enrol spares, and add the alerts", with every node scraped.

**Seen** in 3 of 3 runs, with real metrics under `promtool`. `cluster spare list` says `ready`, and `cluster status` has no problem. Yet `ShardrootNodeNotReady` fires for each spare after ten minutes, and for as long as it is a spare. An operator who silences it loses the only alert for a stalled node.

**Control.** With no spare, nothing fires.

**Cause.** The rule in deploy/alerts.yml is `shardroot_ready == 0`, and a blank node exports 0 (crates/server/src/monitor/metrics.rs).

**The finder's proposal.** Have the controller export each enrolled spare, or tell a spare that it is one, and leave those out. Leaving out all of `partition="none"` would hide an emptied member that never rejoins.

**Elsewhere.** A spare's `/readyz` is 503 too, so by reading a rollout that waits for readiness never ends.

Expected to fail: wrong/spare-raises-a-ticket-for-ever
