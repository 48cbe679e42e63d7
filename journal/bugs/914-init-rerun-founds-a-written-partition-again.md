# 914. Init rerun founds a written partition again

Status: open
Found by: the tester of stated limits

**Promise:** P141, P62.

**Trigger:** `cluster init` is interrupted. Partition 0 takes a commit, and restarts without its volume. `init` is run again. Rare.

**Seen:** 3 of 3. The rerun exits 0, and the confirmed key is absent.

**Control:** holds if the first run ends.

**Cause:** the partition serves before another node knows of it, so `existing` and `check_alive` in crates/cli/src/admin/init.rs find nothing.

**The finder's proposal:** a new partition takes no commit until `init` has saved the map on a node outside it. It costs a short wait, or a rerun. A cluster with no other node cannot tell.

**Elsewhere:** partitions of three.

Expected to fail: lose/init-rerun-founds-a-written-partition-again
