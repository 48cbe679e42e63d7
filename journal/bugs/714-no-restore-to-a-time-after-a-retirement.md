# 714. No restore to a time after a retirement

Status: fixed
Found by: a tester who did not write the code

**How it shows.** A partition is retired under scheduled backups. `cluster restore --at` a later time says that no backup has that time's commits.

**Cause.** `Archive::check_empty` asks the retired partition's place for its root at that time, which is after its last backup.

**Fix.** For a time after its last backup, that backup stands. A partition is removed only once a scheduled backup has its last commit.

**Test.** `promise/no-restore-to-a-time-after-a-retirement`
