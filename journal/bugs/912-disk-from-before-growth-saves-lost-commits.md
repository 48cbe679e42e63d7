# 912. Disk from before growth saves lost commits

Status: open
Found by: the tester of stated limits

**Promise:** P60, P1.

**Trigger:** a cluster has no catalogue. Its first node starts on a snapshot from before its growth, while its peers are still down. Rare.

**Seen:** 3 of 3. It gives the old value, and confirms a commit that the partition lacks.

**Control:** holds on its own disk.

**Cause:** a lone node with no catalogue serves at once (the check-in in crates/server/src/cluster/gossip.rs has nobody to ask). Its disk cannot know of the growth.

**The finder's proposal:** let `add-replicas` grow in place only a store that has had a catalogue since it was made. Any other is copied to three new addresses, or needs an explicit flag. The alternative, a `confirm` at every lone start, breaks supervisors. Commits depend on nothing new.

**Elsewhere:** a new store at that address.

Expected to fail: lose/disk-from-before-growth-saves-lost-commits
