# 341. A full backup hung under `flock` on its place

Status: fixed
Found by: the tester of backups and the operator's commands

**How it showed.** `flock PLACE shardroot backup --full --to PLACE` waited for ever, and kept later jobs out.

**Cause.** The fix of 287 locked the place's folder, which the command's own parent held.

**Fix.** The lock is on the folder `packs`, which is the product's own.

**Test.** `a_full_backup_does_not_wait_for_its_users_lock_on_the_place` could not get the lock without the fix. The tester's script holds, and so does that of 287.

**Cost.** A full backup that is refused may leave an empty `packs` in a new place.
