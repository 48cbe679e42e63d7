# 969. Feed dies when partition zero recovers

Status: fixed
Found by: the tester of the clients

**How it showed.** A forced recovery of partition 0 ended every feed of groups, with no `reset`.

**Cause.** `Client::map` went by the route to partition 0, which is pinned to the epoch that it first saw.

**Fix.** That of bug 961: the map is fetched with no route, so no store's epoch matters. A node must still be of the same cluster.

**Test.** Its script, which CI runs.

**Cost.** None.
