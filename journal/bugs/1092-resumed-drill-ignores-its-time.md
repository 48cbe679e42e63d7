# 1092. Under another cluster name, a rerun with no `--at` keeps the first run's time (277 by another way)

Status: fixed
Found by: the tester of restores and recoveries

**How it showed.** `cluster restore --at T` under another name was killed before a partition was created. A rerun with no `--at` exited with 0, and had T's data.

**Cause.** A drill keeps what an earlier run restored, since its original goes on making backups. Only the map recorded a run's time, and there was none yet.

**Fix.** A restore to a time or a `seq` leaves the file `chosen` in its store, and a drill keeps no such root in place of the newest. Nor does it join such a restore while that runs.

**Test.** `a_drill_for_the_newest_backups_keeps_no_root_that_was_chosen`. Script: promise/resumed-drill-ignores-its-time

**Cost.** One empty file. A node of 0.4.0 leaves none.
