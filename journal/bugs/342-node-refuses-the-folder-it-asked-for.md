# 342. A node refused the folder that it had asked for

Status: fixed
Found by: the tester of backups and the operator's commands

**How it showed.** Beneath a line of `/etc/fstab` whose volume was gone for good, a node said "make a folder there and give that", and never backed up to that folder.

**Cause.** The fix of 178 asked whether the partition's folder existed, and the user gives the one above it.

**Fix.** A folder that the user gave counts too, if it exists and is not the mount point itself.

**Test.** The script of 178 now ends with such a node. On the earlier binary it stops sooner, at bug 340, so only the tester's script was seen to fail for this one. Both hold.
Script in CI: lose/backup-by-hand-goes-under-an-unmounted-volume

**Cost.** None.
