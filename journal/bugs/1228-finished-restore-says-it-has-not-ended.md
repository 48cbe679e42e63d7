# 1228. With the default period, a finished `cluster restore` makes no backup, and the status says to run it again

Status: fixed
Found by: the tester of the operator's tools

**Promise.** P229, P255: a restored partition "takes over at once". The destination waits only "until every partition exists, with the catalogue". P69: the status is true.

**Trigger.** Plain use: `cluster restore --take-over` of a pool with the default `--backup-every`.

**Seen.** On fd5f8b51, 2 of 2, and 2 of 2 more with no pause. Long after exit 0, `cluster status` says "the cluster's restore has not ended, and lacks some partitions: if it was interrupted, run it again", or advises `add-catalogue`. The newest backups are still the old epoch's. With a period of 2 s it holds, and so does 0.4.0: a regression.

**Cause.** `Schedule::run` beats as soon as its partition serves, and `check_restore_stands` fails. The next beat is `period / BEATS` later, three minutes by default, and the fault stays noted until then. By reading, a second restore in that time gives the undone history with no flag, and old nodes still hold the place.

**Fix.** While a schedule waits for a restore, it looks at its map five times a second. Once that shows the end, it clears the fault and beats at once.

**Cost.** None seen.

Script in CI: wrong/finished-restore-says-it-has-not-ended
