# 1892. Commits that wait for a dead partition fill a gateway's memory

Status: open
Found by: a second reader of the fixes of 1874 and 1878

**How it showed.** A service sends 70 commits of 1 MiB for a dead partition to a gateway of 128 MiB, and gives each up. Another caller's commit of 1 MiB to a healthy group gets 429. With the default memory, it takes 70 more under the same name to a healthy range (`named`). There, small commits and reads still passed. 0.6.0 fails both too.

**Cause.** A commit holds its room in the gateway until it ends, even if its caller has gone. Each range's queue has its own bound, which ignores `--memory` and the other queues. Together they can take all the room that large requests may use.

**Tried.** Nothing, for lack of time. The queues could share a budget that follows `--memory`, and each grow only while it is smaller than what is left of that. A gateway would then shed sooner in a failover.

**Test.** stuck/commits-that-wait-fill-a-gateways-memory, which is expected to fail.
