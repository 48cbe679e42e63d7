# 1251. The recipe for one group waits for the next backup if the group has a recent letter (a regression of 1230, 76d4bae2)

Status: fixed
Found by: the tester of the fixes of erasure and letters

**Promise.** restore.md: "The `compact` fails where `erase` would". The group's writers and senders are stopped during the recipe. Minor: it costs time, and no data.

**Trigger.** Plain use, with the default `--backup-every`. The group has sent a letter since the receiver's last backup.

**Seen.** 2 of 2 on 4d016374. With a period of 90 s the recipe took 84 s, against 0.2 s for the recipe and binary of fd5f8b51. With the default period it had not ended after 40 s. The control, with no letter, holds.

**Cause.** `compact --group` calls `release` with `is_erased` false, which waits until the receivers' backups have the letters. `erase` only condemns them, and waits for nothing. So the tenant is down for up to 15 minutes. By reading, if a receiver's backups are failing, the recipe waits three periods and then fails, though `erase` and `load` would work. `cluster status --check` or a check of the copies would not wait.

**Fix.** The recipe has no `compact`. It loads once `erase` has printed its receipt, so it also works while a copy is down.

**Test.** The script, and that of 1230.

**Cost.** None.

Script in CI: promise/group-recipe-waits-for-the-next-backup
