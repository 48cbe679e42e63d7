# 1711. A backup goes beneath a mount point on a third file system

Status: fixed
Found by: the tester of the stated limits

**How it showed.** The destination was itself a mount point, beneath a third file system, and in `/etc/fstab`. With its volume away a backup exited 0, and a later restore gave the old value.

**Cause.** An empty folder was doubted only if the backup would have made a folder in it.

**Fix.** A first backup also refuses any folder at or beneath a mount point that `/etc/fstab` or a systemd unit names, while nothing is mounted there.

**Also weighed.** Doubting every empty folder, as the finder proposed. That refuses the manual's own `/mnt/backups/prod`, and the script's control. Nothing but the machine's tables tells the two apart, so a volume on a third file system that is only ever mounted by hand still needs a folder inside it.

**Test.** `lose/backup-goes-beneath-a-mount-point-on-a-third-disk`, by hand and with `schedule`. It needs mounts, so it is a script.

**Cost.** A first backup reads those tables. A stale entry costs one `--create`.
