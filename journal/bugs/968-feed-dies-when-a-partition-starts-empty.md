# 968. Feed dies when a partition starts empty

Status: open
Found by: the tester of the clients

**Promises:** P196, P193.

**Trigger:** a pooled partition is lost, and recreated empty as the manual says: `add-partition --recreate --accept-data-loss`, then `reconcile --accept-data-loss`.

**Seen (3 of 3):** running feeds and saved cursors fail for good: "the cursor is of another store than partition 1 has: check the address". No `reset` comes. The healthy partition's commits after the cursor are not given, and no cursor can reach them.

**Control:** recreated from a backup, the feed gives `reset`, and goes on.

**Cause:** an empty recreation draws a new store id. `Nodes::look_at` in `client/src/groups/feed.rs` takes any other id for a wrong address.

**The finder's proposal:** put the cluster's id and the partition's generation in the cursor. Treat another store in the same cluster as `Recovered`.

**Elsewhere:** `Nodes::outcome`, if a sealed move's target starts empty.

Expected to fail: promise/feed-dies-when-a-partition-starts-empty
