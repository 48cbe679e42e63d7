# 1844. A dump to a time gives the ages of the backup before

Status: fixed
Found by: the tester of the operator's tools

**Trigger.** Plain use. `dump --from --at` names a moment between two backups, as the recipe for one group does.

**How it showed.** 2 of 2. A key was 22 s old at that moment, and the dump says 0 s. Control, with a backup at that root: 23 s. Every age lacks the time since the backup before. That is up to a period, and all the idle time of a partition that made no backups. Keys then expire late by as much. None goes early.

**Cause.** `extract` in `crates/backup/src/extract.rs` takes the ages from the base image. `Route::build` in `restore.rs` takes those of the covering backup.

**Fix** (not tried). Take the covering image's ages, less the time from the moment to that backup.

**Elsewhere.** `extract` takes the clock from the last batch, and so a loaded key's age lacks the idle time before the moment.

**Fix.** `extract` takes the ages of the backup that covers the root, as a restore does. Those are ages that the keys have really reached, so none expires early, and its timers count on in the same way. A dump then [takes off](2013-dump-to-a-time-has-later-ages.md) the time since its moment.

**Test.** `an_extract_has_the_ages_of_the_backup_that_covers_it`. `promise/dump-to-a-time-has-the-last-backups-ages` holds.

**Cost.** One more backup's list of contents is read, for a root between two backups.
