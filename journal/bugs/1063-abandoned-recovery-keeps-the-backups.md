# 1063. An abandoned recovery keeps the partition's backups (left by the fixes of 1020 and 1021)

Status: open
Found by: the tester of restores and recoveries

**Promise.** backup.md: the cluster backs itself up, and another copy takes over once the holder has been away for a period. replication.md: an abandoned recovery gives way.
**Trigger.** That of 1021, with `--backup-to`: a lagging node is forced on, makes one backup and dies. The other two go on, and replace it.
**Seen.** 3 of 3, control holds. The healthy partition makes no backup again, and `restore` exits 0 with the abandoned survivor's root, which is older than the backup before it. `cluster status` does show a warning (`--check` exits 0), and `backup --take-over` by hand mends it, but `--at` then refuses the time in between.
**Cause (by reading).** `Owner::objection` (backup/src/line.rs) and `Holder::recency` order by epoch alone, and do not know the map's `abandoned`. The same should hold in half of the cases of 1020.

Expected to fail: lose/abandoned-recovery-keeps-the-backups
