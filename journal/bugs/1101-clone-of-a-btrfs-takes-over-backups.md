# 1101. A clone of a two-disk btrfs passes for the owner, though both disks' names differ (1086 by another way)

Status: fixed
Found by: the tester of the fixes of recoveries

**How it showed.** Copies of a btrfs's two disks were mounted in its place, with no reboot, and passed for it.

**Cause.** [1086](1086-nameless-clone-passes-for-the-backups-owner.md) let a volume change disks within one attachment, and a btrfs's device number is given out again.

**Fix.** That exception is gone, and an attachment has the `diskseq` of every layer.

**Test.** Script in CI: lose/clone-of-a-btrfs-takes-over-backups

**Cost.** A lone store whose volume gains or swaps a disk needs `--take-over` once.
