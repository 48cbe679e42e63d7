# 254. A `--full` backup that failed kept its room for good

Status: fixed
Found by: the tester of the later fixes to backups

**How it showed.** Its packs filled the volume, no prune removed them, and later backups failed.

**Cause.** The fix for 157 caused it: only a complete full backup freed the packs of an unfinished one.

**Fix.** One that runs out of room removes its packs. For one that was killed, each record notes how much is unfinished and since
when, and after a day with no change the next backup gives it up.

**Test.** `the_packs_of_a_full_backup_that_was_killed_go_after_a_day`, which fails without the fix: the packs stay. A full volume needs a
mount, and the tester's script for it fails without the fix. Script in CI: stuck/failed-full-backup-keeps-its-room

**Cost.** A full backup starts afresh after a full volume, or after a pause of a day. The packs of a killed one stay until a
backup that is a day later than the next.
