# 1177. Backup forgets a volume that fstab named

Status: fixed
Found by: the tester of the record

**How it showed.** A volume was unmounted, and its line in `/etc/fstab` was commented out. A backup then went to the disk beneath.

**Cause.** A volume that `/etc/fstab` named was not noted. The fix of 1136 had ended that exception only for units.

**Fix.** The exception is gone. Every volume that a backup uses is noted.

**Test.** `lose/backup-forgets-a-volume-that-fstab-named`.

**Cost.** None.
