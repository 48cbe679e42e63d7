# 1178. Backup goes beneath a unit that its package enabled

Status: open
Found by: the tester of the record

**Promise.** P230, and backup.md ("or a mount unit"). It is 1137 by another way.
**Trigger.** The unit is enabled by a link in /usr/lib/systemd/system/local-fs.target.wants, and is not mounted.
**Seen.** A first backup exits 0 beneath it: 2 of 2. The control refuses. No systemd ran.
**Cause.** `points_of_units` reads only /etc/systemd/system. By reading, it also misses a packaged unit that only `RequiresMountsFor=` pulls in.

Expected to fail: lose/backup-goes-beneath-a-unit-that-its-package-enabled
