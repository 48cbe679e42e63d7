# 926. Lost nodes overwrite the map

Status: open
Found by: the tester of replication

**P172, P368, P71.**

**Trigger.** A forced recovery, and both lost nodes are replaced. Both boot while the survivor is down. The catalogue is up, and nothing is cut off.

**Seen** in 3 of 4 runs. It is a race, so the script can pass with the fault present. The old nodes lead for 2 ms, until the catalogue deposes them, and their placement replaces the true one. `cluster status` says "no leader" and advises `force-recover`, while the true leader saves commits. In another run, new clients failed for 35 s.

In 2 of 2 further runs, `force-recover` did not refuse. It timed out, and left the healthy nodes behind a new era, taking no commits.

**Control.** With the lost nodes off, it holds.

**Cause.** `correction` in crates/server/src/cluster/gossip.rs overrules any placement, before the leader is listed. `force_recover::recover` believes that map.

**The finder's proposal.** Rank placements by term. `charter::forced` should also ask the catalogue's listed voters.

**Elsewhere.** The same cause as replaced-lost-nodes-take-the-partition-back.

Expected to fail: wrong/lost-nodes-overwrite-the-map
