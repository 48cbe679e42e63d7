# 1117. A first backup goes beneath a volume that a systemd mount unit names

Status: fixed
Found by: the tester of the fixes of recoveries

**How it showed.** A first backup went beneath an absent volume that only a systemd mount unit named.

**Cause.** Only `/etc/fstab` was read.

**Fix.** So are the mount units in `/etc/systemd/system`.

**Test.** Script in CI: lose/backup-goes-beneath-a-mount-unit

**Cost.** None.
