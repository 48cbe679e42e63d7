# Thousands of feeds

**The problem.** A chat gateway wants a feed for each conversation. Each feed polled history for itself, on a blocking thread, and had a connection of its own.
2,000 idle feeds took 0.8 core, 9,000 lagged 2.8 s, and 600 used up a process's descriptors.

**The fan.** One task reads history for all feeds that have caught up, finds each operation's feeds in an index of prefixes, and puts the change on their trays.
A feed whose tray passes 512 KiB, or the watchers' memory, is dismissed and reads for itself until it has caught up again. So the fan has no backlog, and no error of its own to report.

| Also weighed, not built | Why not |
|---|---|
| The fan only wakes feeds, and each reads for itself | A hand-off to a blocking thread for each delivery |
| One stream that carries all of a client's feeds | An unread feed needs its own credit, which HTTP/2 already gives. Plain gRPC clients would gain nothing |
| Heartbeats every 250 ms for all | 40,000 messages a second with 10,000 feeds. Feeds with prefixes are new, so they take turns instead: 1,000 heartbeats a second in all |

**Connections.** A node promises every connection only 16 calls, so 16 feeds share one. Its window holds all of theirs, so an unread feed blocks no other.

**What it costs.** A single feed of one shard now has the node decode every batch, where it skipped those without that shard.
With follower reads, a feed with prefixes leaves a silent node only when a ping fails, after 4 s.
