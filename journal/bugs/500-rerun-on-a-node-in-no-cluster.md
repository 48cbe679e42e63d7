# 500. A prompt rerun of `add-replicas` is refused if the node was in no cluster

Status: fixed
Found by: the tester of the last fixes

**How it showed.** A rerun that began before the node had recorded its seat failed with "not a node of another cluster". `--abandon` failed then too. The growth went on, and a later run passed.
Release 0.2.0 has it too, and the fix of 484 does not reach it.

**Cause.** The rerun sees a node in no cluster, and draws another cluster for it, which the node refuses once it has its seat.

**Fix.** A node does not describe itself while it records that seat, and a growth holds off the next request until its replica names the new members.

**Test.** `stuck/rerun-on-a-node-in-no-cluster`, whose node now has slow syncs, so that the rerun always comes first.
