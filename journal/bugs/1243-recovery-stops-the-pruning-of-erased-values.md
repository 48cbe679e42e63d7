# 1243. A forced recovery stops the pruning of all earlier backups, so erased values outlast `--backup-keep`

Status: open
Found by: the tester of the operator's tools

**Promise.** guides.md, "Erasing a user": "wait for that history, and then for `--backup-keep`". That flag prunes "all but what is needed to restore any root this recent". The manual's only exception is backups that stop.

**Trigger.** A value is deleted and purged, and a backup follows. Within `--backup-keep`, the partition is forced to recover. It then stays quiet.

**Seen.** On fd5f8b51, 2 of 2. After three times `--backup-keep`, `restore --backup N` still gives the value, and `cluster status` has no problem. With no recovery it goes in time.

**Cause.** In `prune.rs::to_keep`, `is_recent` holds for every record that is `is_inherited`, or that does not `continue` the newest line, whatever its date. A quiet partition therefore never prunes again. By reading, a busy one prunes nothing until its new line is a whole `--backup-keep` old, which nearly doubles the wait, and each further recovery, recreation or restore starts that afresh. The rule came with bug 180, but the guide does not know of it.

**Tried, and not finished.** A patch counted the age of each line of backups without a wall clock. It compiled, but there was no time to test it, and a prune that comes too early loses data.

Known issue: after a forced recovery, a recreation or a restore, earlier backups stay until the partition's first new commit is `--backup-keep` old, and so do the erased values in them. Prune those by count.

Expected to fail: secure/recovery-stops-the-pruning-of-erased-values
