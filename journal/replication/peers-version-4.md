# The peers' version rises to 4

**The problem.** The first fixes after 0.4.0 added to messages only where that release does not look, so a partition could run both. But images are now in format 4, which a follower of 0.4.0 cannot read, so it could never be repaired.
A leader of 0.4.0 would end a [swap](swaps.md) with no seal, and it judges retries and letters by rules that have since been fixed (bug 1026).

| Option | Verdict |
|---|---|
| Keep 3, and use each new rule only once every member has it | Done for leases. It leaves images, and needs a gate and a test for each fix |
| **Raise it** | Chosen. The manual already has a partition's three nodes restarted together |

Gossip and the pool's calls do not depend on it, so partitions on either release still work side by side.

**What failed.** At first the refusal was only in the logs, and `cluster status` told the operator to start the peers or force a recovery. The upgraded node now names the peer and the cause.

**Cost.** One who upgrades a node at a time has no service from the second restart until the third.
