# 937. Retired partition pages for ever

Status: open
Found by: the tester of replication

**P374, P139.**

**Trigger.** Plain use: `cluster retire`, with the shipped alerts.

**Seen** in 3 of 3 runs, with real metrics under `promtool`. After the retired node exits and leaves the scrape list, `ShardrootNoLeader` pages: "Partition 1 takes no commits". `cluster status --check` passes. It still pages after 30 hours, and never ends, since the rule feeds on its own `ALERTS`. The manual gives no way out.

**Control.** With no retirement, nothing pages.

**Cause.** The rule in deploy/alerts.yml remembers every partition that it has seen (fixes 84 and 461). It is older than retirement, and no metric says that a partition was retired.

**The finder's proposal.** Have the catalogue's nodes export the map's retired partitions, and leave those out of the rule.

**Elsewhere.** `ShardrootNodeNotReady` is older than spares: see spare-raises-a-ticket-for-ever.

Expected to fail: wrong/retired-partition-pages-for-ever
