# 1169. Node says empty the only copy after an abandoned growth

Status: open
Found by: the tester of the tables and growth

**Promise.** P69, and like bug 917: data goes only if the operator obeys.

**Trigger.** In a cluster with a catalogue, a lone node's directory is copied, a growth is begun and abandoned, the disk fails, and the node is started on the copy. No caller's commit came after the copy.

**Seen.** 3 of 3: it exits 78 with "partition 0 has grown since this directory was its only copy, so it must not serve: empty it, and the other nodes will fill it". There are no other nodes. The script does not go on to empty it. Control (no growth), 1 of 1: it serves.

**Cause, by reading.** `lone_listing::check` (crates/server/src/cluster/lone_listing.rs) takes any list but `VoterList::alone` for a finished growth, also one whose only voter is this node. `lone::check_map` likewise counts learners.

Expected to fail: lose/node-says-empty-the-only-copy-after-an-abandoned-growth
