# 1172. Damage is hidden while its repair fails

Status: open
Found by: the tester of upgrades and alerts

**Promise.** P271: damage shows in `status` and `shardroot_damaged_shards` "until it is repaired". P375: `ShardrootDamaged` pages for "damage that no peer has repaired".

**Trigger.** A follower has a damaged table, and its disk also fails the repair (here `chattr +i` on `tables/`).

**Seen.** 0 of 20 scrapes show the damage, and neither `status` nor `cluster status` names the file. They say only "recovering: staging/...: Operation not permitted", which does fail `--check`. Under a real Prometheus `ShardrootDamaged` does not fire, and only the ticket `NodeNotReady` does. 3 of 3, and the control holds. Minor.

**Cause.** `damaged_shards` comes from `Service::stats`, which is `None` while the store is closed for its repair (crates/server/src/monitor/metrics.rs). monitoring.md says that the store's metrics are absent then, which contradicts P271. This confirms a lead in leads.md.

Expected to fail: promise/damage-is-hidden-while-its-repair-fails
