# 1877. A backup refuses a mounted volume beneath an unused mount point

Status: fixed
Found by: the tester of the callers' fixes

**How it showed.** `/etc/fstab` named an absent scratch disk at `/mnt`, and a first backup refused the volume that was mounted at `/mnt/backups`.

**Cause.** The first fix of [1711](1711-backup-goes-beneath-a-mount-point-on-a-third-disk.md) took any absent mount point above the folder. No release had it.

**Fix.** One counts only if the folder is on the same file system as it.

**Test.** `stuck/backup-refuses-a-mounted-volume-beneath-an-unused-mount-point`.

**Cost.** None.
