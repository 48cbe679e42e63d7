# 405. A rolled-back store joined its backups' line once its dates were thinned

Status: partly fixed
Found by: the fixer of the backups, from reading

**How it showed.** In a test, a directory was rolled back by two seconds, and its backup was refused. After 4,100 more commits
over two hours, with its history gone, the backup was made, with a gap.

**Cause.** With every shard written again, the fix for 22 sees a rollback only by its dates. The timeline thins those to 2% of
their age.

**Fix.** The refusal leaves a note in the place, which names the copy and the backup. It counts when the store's history can no
longer tell. So a schedule stays refused until `--take-over`.

**Test.** `a_rollback_that_was_refused_once_stays_refused_when_its_dates_are_thinned`, which fails without the fix.

**What is left.** No backup is tried while the signs last. The store then has no root, shard or date from that stretch, so one
that passed through the backup can look just the same. A rule that refused it would refuse every backup after a gap. Only a new
record in the store of its own ancestry could tell them apart, and the format does not change in this release.

**Cost.** One more read in a backup that has a gap. If the right directory is put back after its history has gone, it needs
`--take-over` too.

Known issue: If a directory is put back to an older state, writes again every shard that it had lost commits in, and no backup is refused for that until its history is gone and the lost stretch is under 2% of its age, the place takes it as the same line. A refusal of a replica or a stale directory that was only behind does not count. That backup reports a gap. Back up on a schedule, and use `--take-over` after a rollback.

Expected to fail: crates/backup/tests/backup/clocks.rs::a_rollback_is_refused_by_a_first_try_that_comes_after_its_dates_are_thinned
