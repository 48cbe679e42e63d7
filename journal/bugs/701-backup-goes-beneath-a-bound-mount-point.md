# 701. `backup` misses an absent volume whose mount point is bound onto another folder

Status: fixed
Found by: a tester of the fix of 451

**How it shows.** `/etc/fstab` has a volume, and a `bind` line from its mount point to the folder that backups are given. The volume is not mounted, so the bind takes the empty
folder beneath. A first backup goes there and exits 0. Given the mount point itself, it is refused.

**Cause.** Any mount but a folder's onto itself counts as a volume. The fourth field of `mountinfo`, which names the bound folder, is not compared with the table.

**Fix.** If the place lies in a bind mount, the same check runs on the folder that it shows. That needs the folder's own mount in sight, so a container that sees only the bind still cannot tell.

**Test.** `lose/backup-goes-beneath-a-bound-mount-point`
