# 976. Refused init has made partition zero

Status: open
Found by: the tester of upgrades

**P140.** A refused `cluster init` has already created partition 0, with the mistaken settings, for life. The corrected run exits with 0 and does not say so.

**Trigger:** a store seeds a partition other than 0, and the first `init` has `--groups` (an attempt to move plain data into a pool) or another shard count.

**Seen:** after the corrected run without `--groups`, partition 0 is pooled, and refuses puts by shard: 3 of 3 runs. With the argument `shards`, it has 16 shards where the topology says 8: 1 of 1. **Control:** with no first mistake the cluster matches its topology.

**Cause:** `crates/cli/src/admin/init.rs`, `init_as`, never compares a seed's shard count or kind with the topology, though its description has both. Only the founder does, in `crates/server/src/cluster/founding.rs`, `first_store`, after partition 0 was made. A rerun skips created partitions unchecked.

**The finder's proposal:** check every seed and seat against the shard count and `--groups` before anything is created.

**Elsewhere:** `add-partition` reserves its number before the same late check.

Expected to fail: promise/refused-init-has-made-partition-zero
