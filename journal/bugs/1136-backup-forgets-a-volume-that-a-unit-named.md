# 1136. REGRESSION of 1117: a volume that a unit named is not remembered

Status: open
Found by: the tester of the fixes of backups

**Promise.** backup.md: backups notice the absence of "a volume that they have used before".

**Trigger.** A backup goes to a volume that a mount unit names. The unit is removed, and the volume is not mounted.

**Seen.** After: the next backup exits 0 on the disk beneath (3 of 3). Before: it is refused (2 of 2). The control holds.

**Cause.** `mounts::remember` writes no note for a point that `expected` lists, which now includes units.

Expected to fail: lose/backup-forgets-a-volume-that-a-unit-named
