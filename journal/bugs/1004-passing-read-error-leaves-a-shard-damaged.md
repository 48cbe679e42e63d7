# 1004. Passing read error leaves a shard damaged

Status: fixed
Found by: the tester of one store

**How it showed.** Reads failed for 3 s over the first checkpoint after a power loss. Until the next start, the shard was "damaged" to the node and to `verify`, though nothing was lost.

**Cause.** The checkpoint set the log's copies aside, and only an open knew of such files.

**Fix.** The node, observers, `verify`, backups and images read the parts that are set aside in place of those bytes of the log.

**Test.** `commits_that_were_set_aside_are_read_as_soon_as_their_log_can_be`.

**Cost.** One listing of the store's top folder when a log fails its checks, or is read for a peer.

**Not built.** Putting them back on a timer would leave false damage until it fires, and in a store that was killed before.
