# 575. One 403 from S3 lost every restore point between two backups

Status: fixed
Found by: the review of 25a65f45

**How it showed.** One read of the last backup's image was answered `RequestTimeTooSkewed`. The backup was made with a gap, which no rerun closed.

**Cause.** Any refusal of a pack counted as damage (352), and a backup copied no history from a damaged parent. Retries reused one signature for 30 minutes, which itself earns that 403.
A 404 for the bucket, a folder that was unmounted and one `EIO` passed for damage too.

**Fix.** See [the answers of a place](../backups/backups.md#the-answers-of-a-place).

**Test.** `no_root_is_lost_to_a_last_backup_that_could_not_be_read_for_a_while` and `a_folder_that_goes_away_is_neither_damaged_nor_empty`.
Script in CI: lose/one-403-loses-restore-points, which 0.3.0 fails.

**Cost.** A refusal that outlasts four reads in 1.3 s still has that backup copy the whole store.
