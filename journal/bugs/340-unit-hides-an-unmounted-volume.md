# 340. Under the systemd unit, backups went beneath a volume that was not mounted

Status: fixed
Found by: the tester of backups and the operator's commands

**How it showed.** With the mount point bound onto itself, as `ReadWritePaths=` does, a new node backed up to the disk beneath. So it did if `/etc/fstab` named the mount point through a link, or if that
held a file such as `NOT_MOUNTED`. Neither the tester nor the fixer ran systemd.

**Cause.** The fix of 178 took any mount at the path for the volume, compared the table's text, and took any entry for a sign of use.

**Fix.** It reads `/proc/self/mountinfo`, and counts no mount that shows its parent's own folder. The entries of `/etc/fstab` are resolved. Only a folder is a sign of use.

**Test.** The script of 178 now has all three cases. With the earlier binary 15 of its 24 backups exited 0, and now none does. Script in CI: lose/backup-by-hand-goes-under-an-unmounted-volume

**Cost.** A folder that `/etc/fstab` binds onto itself counts as not mounted, so a new place needs a folder inside it.
