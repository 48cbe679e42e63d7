# 1117. A first backup goes beneath a volume that a systemd mount unit names

Status: open
Found by: the tester of the fixes of recoveries

**Promise.** The proof in limits.md covers only a volume "which no table in sight lists". backup.md admits more: any volume outside /etc/fstab. So this is documented, but not proved unfixable.
**Trigger.** The volume has a `.mount` unit and no line in fstab, and is not mounted. (The script writes the unit's file. No systemd runs.)
**Seen.** The backup exits 0 beneath it, 2 of 2. The control, with fstab, is refused.
**Cause.** `mounts::expected` reads only /etc/fstab.

Expected to fail: lose/backup-goes-beneath-a-mount-unit
