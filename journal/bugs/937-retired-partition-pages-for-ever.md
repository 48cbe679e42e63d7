# 937. Retired partition pages for ever

Status: fixed
Found by: the tester of replication

**How it showed.** `ShardrootNoLeader` paged for ever after `cluster retire`.

**Cause.** The rule remembers every partition that it has seen, and no metric said that one was retired.

**Fix.** The catalogue's nodes export `shardroot_retired`, and the rule leaves those partitions out.

**Test.** "One partition is retired, and another is lost" in `deploy/alerts.test.yml`, and its script, which CI runs on real metrics.

**Cost.** One series for each retired partition, on three nodes.
