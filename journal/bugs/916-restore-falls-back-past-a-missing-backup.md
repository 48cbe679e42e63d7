# 916. Restore falls back past a missing backup

Status: fixed
Found by: the tester of stated limits

**How it showed.** With the newest record by hand gone, `restore` gave an older value.

**Cause.** Only a schedule noted its backups.

**Fix.** Each backup after the first writes `leases/newest`, so `restore` and `check` notice that its record is missing.

**Test.** `the_loss_of_the_newest_backup_by_hand_shows_until_another_is_made` in `crates/cli/tests/cli/groups/upkeep/saved.rs`, and the script `restore-falls-back-past-a-missing-backup.py`.

**Cost.** One small write. Not measured.

**What failed, and what is left.** A first try had an empty object for each number, and failed the backup if that could not be written. It broke the tests of request counts and of "complete or absent". A note that cannot be written now only warns. A missing oldest record still looks pruned.
