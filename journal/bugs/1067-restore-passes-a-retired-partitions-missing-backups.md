# 1067. `cluster restore --at` falls back in silence if a retired partition's last records are missing (916 and 992 by another way)

Status: fixed
Found by: the tester of restores and recoveries

**How it showed.** With a retired partition's last records missing, a restore to a time that they covered gave an older value, and exited 0.

**Cause.** Whatever backup was left passed for the partition's last.

**Fix.** It does so only if no later one is missing, and it has reached the `seq` at which the partition retired.

**Test.** Script in CI: lose/restore-passes-a-retired-partitions-missing-backups

**Cost.** None.
