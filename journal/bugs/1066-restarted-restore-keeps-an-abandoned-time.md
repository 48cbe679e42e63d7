# 1066. A restore that is started over gives some partitions the abandoned run's time

Status: fixed
Found by: the tester of restores and recoveries

**How it showed.** A `cluster restore --at` was interrupted and given up. A new one, of the newest backups, gave partition 0 the abandoned time and exited 0.

**Cause.** A partition took its place over as soon as it was created.

**Fix.** Until the restore has made every partition, and a pool's catalogue, a restored partition writes nothing in its place.

**Test.** Script in CI: lose/restarted-restore-keeps-an-abandoned-time

**Cost.** While it waits, it reports a fault of its backups.

**Wrong guesses.** To wait until the command removes its intent would leave a serving cluster with no backups, if the command died at its last step.
