# 938. Spare raises a ticket for ever

Status: fixed
Found by: the tester of replication

**How it showed.** `ShardrootNodeNotReady` fired for every enrolled spare.

**Cause.** A blank node is not ready, and does not know that it is a spare.

**Fix.** The controller exports `shardroot_spare` for each ready spare, `shardroot_node_info` has the address, and the rule joins the two. An emptied member still raises the alert.

**Test.** "Of two blank nodes, one is an enrolled spare" in `deploy/alerts.test.yml`, and its script, which CI runs on real metrics.

**Cost.** One series for each spare.

**What is left.** A spare's `/readyz` stays 503, since it can answer no read.
