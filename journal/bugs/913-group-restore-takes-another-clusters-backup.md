# 913. Group restore takes another clusters backup

Status: open
Found by: the tester of backups

**Promise:** P249, P250, P83.

**Trigger:** a destination is used again after a larger pool, such as a trial. The operator empties the `partition-N` that refuses the new backups. A higher one stays, and nothing complains. `Archive::open` expects just this case.

**Seen:** 3 of 3 runs. `dump --from --group` exits 0 with the other cluster's keys. `erase` and `load` then exit 0, and the group's saved keys are gone from the live pool. By reading, a group that the other cluster never had comes back empty.

**Control:** with the leftover removed, it holds.

**Cause:** `find` in `crates/cli/src/groups/saved.rs` takes the highest tenure among all `partition-*` folders. It reads neither the saved map nor the backups' labels.

**The finder's proposal:** go through `Archive`, as `cluster restore` does: use only the partitions of the saved map, and check each label's cluster and number.

**Elsewhere:** for the same reason it overlooks a partition that the map has and the destination lacks.

Expected to fail: lose/group-restore-takes-another-clusters-backup
