# 1101. A clone of a two-disk btrfs passes for the owner, though both disks' names differ (1086 by another way)

Status: open
Found by: the tester of the fixes of recoveries

**Promise.** guarantees.md excepts only a clone "whose disks and machine show the same serial numbers".
**Trigger.** Unmount a btrfs raid1, and mount block copies of its disks at the same path, with no reboot.
**Seen.** The clone's backup exits 0, and a restore gives the clone, 2 of 2. With a new boot id (`control`) it forks.
**Cause.** A btrfs has an anonymous `st_dev`, which the next mount reuses and which has no `diskseq`. So `Hardware::attachment` is equal, and `doubt` returns before it compares `disks`. Use the `diskseq`s of the disks beneath, or require that some name stays.

Expected to fail: lose/clone-of-a-btrfs-takes-over-backups
