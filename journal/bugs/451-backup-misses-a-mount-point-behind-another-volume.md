# 451. `backup` misses an absent volume that `/etc/fstab` names by way of another

Status: open
Found by: the tester of the latest fixes

**How it showed.** In 5 of the tester's 14 layouts of links, a first backup went to the disk beneath a volume that was not
mounted, and exited 0. The fix for 439 caused it. Release 0.2.0 has no such guard, and fails the script too.

**Cause.** That fix follows no entry into a mounted volume that is off the way to the place, since that volume may hang. The way
is known only by the path as given and by its end, so a link or `..` in between is missed too.

**What failed.** No fix was tried: it was found as the code was frozen. Left to try: resolve each entry on a thread of its own,
with a time limit.

Neither fix is undone. Without that of 439, one dead volume that the table names hangs every backup by hand, whatever its place.
Without that of 340, no entry with a link is seen at all. This needs such an entry, an absent volume, and a user who has never
backed up to it.

Known issue: If `/etc/fstab` names a backup volume's mount point through a link, or by way of another mounted volume, a first backup may not see that the volume is absent, and go to the disk beneath. Give the mount point's real path, both there and to `backup`.

Expected to fail: lose/backup-misses-a-mount-point-behind-another-volume
