# 992. A restore to a time leaves out the groups of a retired partition

Status: open
Found by: the tester of the operator's tools

- **Promise:** P257, P253, P256.
- **Trigger:** Retire a partition, remove its `partition-N` (which nothing ever prunes), and `cluster restore --at` a time when it held groups.
- **Seen:** The restore exits 0, with no warning and no `--accept-data-loss`. Half of all positions have no owner, which only `cluster status` says. 3 of 3 runs; the control held once.
- **Cause:** `Archive::check_empty` (crates/cli/src/admin/archive.rs) takes "no root" as proof that the partition held nothing, and throws away the loss that `Archive::root` names.
- **With no backup removed** (argument `recreated`; 3 of 3): the partition is lost, recreated empty and retired. A restore to before the loss leaves it out too, though its backups have the groups. `check_empty` compares the old store's `seq` with the last `seq` of the new one, and ignores store and generation.

Expected to fail: lose/restore-leaves-out-a-retired-partitions-groups
