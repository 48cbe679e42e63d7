# 1177. Backup forgets a volume that fstab named

Status: open
Found by: the tester of the record

**Promise.** P230: a volume that "was used before". It is 1136 by fstab.
**Trigger.** The volume is unmounted, and its line in /etc/fstab is commented out.
**Seen.** The backup exits 0 on the disk beneath: 2 of 2. The control refuses.
**Cause.** `mounts::remember` skips a volume that fstab lists. The fix of 1136 excepted only units.

Expected to fail: lose/backup-forgets-a-volume-that-fstab-named
