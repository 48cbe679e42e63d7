# 1153. Add partition groups passes a plain one

Status: open
Found by: the tester of the tables and growth

**Promise.** P133: a partition added with `--groups` fills by itself. Minor: nothing is lost.

**Trigger.** `add-partition` without `--groups`, by a slip, and then again with it, in a pool that has ranges.

**Seen.** 3 of 3: the second run prints the partition and exits 0. It stays plain, and no group can move there. Control, 1 of 1, holds. Seen once: a different `--shards` passes too.

**Cause, by reading.** `add_before` (crates/cli/src/commands/cluster/add_partition.rs) returns for `plan.version > 0` before `Shards::check`.

Expected to fail: promise/add-partition-groups-passes-a-plain-one
