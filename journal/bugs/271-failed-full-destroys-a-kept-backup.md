# 271. A `--full` backup that ran out of room deleted a kept backup's packs

Status: fixed
Found by: the tester of the final fixes

**How it showed.** The place had a full backup of this release, and a later one of 0.2.0 that shared nothing with it. After a third met a full volume,
the first no longer restored.

**Cause.** The fix of 254 asked only the newest record which full backups had finished, and one of 0.2.0 does not know.

**Fix.** It asks every kept record, and removes nothing if one cannot be read.

**Test.** `giving_room_back_spares_a_full_backup_that_the_newest_record_does_not_know_of` in `crates/backup/src/backup.rs` failed without the fix. The
tester's script, which needs the binary of 0.2.0, holds.

**What failed.** Nothing was tried before this.

**Cost.** Each kept record is read once after such a failure.
