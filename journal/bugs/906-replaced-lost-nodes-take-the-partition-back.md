# 906. Replaced lost nodes take the partition back

Status: open
Found by: the tester of replication

**P71, P1.** This is not K5: nothing is cut off.

**Trigger.** A forced recovery, and both lost nodes are replaced. Later both boot while the survivor is down. The cluster has no catalogue, or that is down.

**Seen** in 7 of 8 runs. They fetch a map that no longer names them, and still elect a leader. It publishes its old placement under a higher version, so other partitions send new clients there. Up to 146 of 148 confirmed commits were lost, 72 from clients given only another partition's node. The script's last form failed 4 of 4.

**Control.** With the survivor up, none is lost.

**Cause.** In crates/server/src/cluster/gossip.rs, `check_in` and `publish` compare only generations, and `correction` overrules any placement. A placement has no epoch or term.

**The finder's proposal.** Give placements their leader's term, and rank by it. A node whose map has a later era must not lead or serve.

**Elsewhere.** A recovered catalogue's own lost nodes have no catalogue to stop them.

Expected to fail: lose/replaced-lost-nodes-take-the-partition-back
