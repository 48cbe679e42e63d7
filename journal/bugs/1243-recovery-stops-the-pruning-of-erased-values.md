# 1243. A forced recovery stops the pruning of all earlier backups, so erased values outlast `--backup-keep`

Status: fixed
Found by: the tester of the operator's tools

**Promise.** guides.md, "Erasing a user": "wait for that history, and then for `--backup-keep`". That flag prunes "all but what is needed to restore any root this recent". The manual's only exception is backups that stop.

**Trigger.** A value is deleted and purged, and a backup follows. Within `--backup-keep`, the partition is forced to recover. It then stays quiet.

**Seen.** On fd5f8b51, 2 of 2. After three times `--backup-keep`, `restore --backup N` still gives the value, and `cluster status` has no problem. With no recovery it goes in time.

**Cause.** A prune told a backup's age from the age of the newest line's commits. That says nothing of an earlier line, so the fix of bug 180 kept all of those until a commit of the new line was old. A quiet partition has none.

**Fix.** The place [notes each backup's own age](../backups/backup-ages.md). The rules for inherited roots, other lines, idle stores and retired partitions are gone.

**Test.** The script. `ageing::no_backup_goes_early_and_all_go_in_time` runs rival copies with wild clocks, reboots, take-overs, cut connections and stale notes, and judges each prune by the true time.

**Cost.** Two small requests for each backup. Backups from before the upgrade stay for one more `--backup-keep`.

Script in CI: secure/recovery-stops-the-pruning-of-erased-values
