# 1203. A restore refuses a whole catalogue that is electing, and says to empty it (a regression of 1161, 38833936)

Status: open
Found by: the tester of the fixes of backups

**Promise.** restore.md: the catalogue "may be the old one if that still serves".

**Trigger.** The catalogue is whole, and has no leader at the instant that `cluster restore` first asks, as when its machines have just booted with the blank ones.

**Seen.** Exit 1 at once, despite `--timeout 60s`: "Start these on empty directories", naming all three sound nodes. A rerun 5 s later passes, so this is minor, but the advice destroys a sound catalogue.
5 of 5 with `--fsync-delay 50ms`, 3 of 4 without it, and once by chance in testing/recoveries (seed 7101, three replicas). The control held 2 of 2, and cec19030 held 6 of 6.

**Cause.** `check_catalogue` judges the first descriptions that `catalogue::check` got. `Restore::meet` waits for a partition's election, and nothing waits for the catalogue's.

**Also.** If a restore was killed with its catalogue half seated, and a lone node was then emptied, this error now hides the useful one (`add-partition --recreate 0`). Emptying the catalogue only leads to that.

Expected to fail: promise/restore-says-empty-a-catalogue-that-is-electing
