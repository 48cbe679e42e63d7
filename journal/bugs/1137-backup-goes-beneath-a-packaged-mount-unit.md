# 1137. A first backup goes beneath a volume whose unit is outside /etc (1117 by another way)

Status: fixed
Found by: the tester of the last fixes of backups

**How it showed.** As 1117, with a unit that a package had installed.

**Cause.** Only the top of `/etc/systemd/system` was read.

**Fix.** So are the links that enable units. Units that are not enabled, such as `tmp.mount`, name no volume.

**Test.** Script in CI: lose/backup-goes-beneath-a-packaged-mount-unit

**Cost.** None.
