# 1137. A first backup goes beneath a volume whose unit is outside /etc (1117 by another way)

Status: open
Found by: the tester of the fixes of backups

**Promise.** backup.md: with the volume in "a mount unit", backups refuse to start on the disk beneath.

**Trigger.** The unit is in /usr/lib/systemd/system, and is enabled by a link in `local-fs.target.wants`.

**Seen.** The backup exits 0 beneath the volume: 2 of 2 after, and 1 of 1 before. The control holds.

**Cause.** `points_of_units` reads only the top of /etc/systemd/system.

Expected to fail: lose/backup-goes-beneath-a-packaged-mount-unit
