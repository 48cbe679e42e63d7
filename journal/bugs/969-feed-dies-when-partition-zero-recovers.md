# 969. Feed dies when partition zero recovers

Status: open
Found by: the tester of the clients

**Promise:** P196.

**Trigger:** partition 0 is forced to recover while a feed runs. Any new epoch of partition 0 should do.

**Seen (3 of 3):** a feed of the pool and a feed of one group both exit with 1, and give no `reset`. Python's raise `Invalid`: "it was restored or replaced... make a new client". A new client can resume from the cursor.

**Control:** when partition 1 recovers, both give `reset`, and go on.

**Cause:** `Nodes::look` in `client/src/groups/feed.rs` takes a new route after a recovery, but `Nodes::partitions` calls `Client::map`. That uses the client's route to partition 0, which is pinned to the old epoch, so `Route::learn` fails.

**The finder's proposal:** fetch the map from any node, with no check of its store's epoch.

**Elsewhere:** `Seeker::hear` fails the waiting requests of all positions on that error.

Expected to fail: promise/feed-dies-when-partition-zero-recovers
