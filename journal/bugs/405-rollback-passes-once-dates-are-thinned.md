# 405. A rolled-back store joined its backups' line once its dates were thinned

Status: partly fixed
Found by: the fixer of the backups, from reading
Last fix tried by: the tester of the clients' and backups' fixes, who ran it

**How it showed.** In a test, a directory was rolled back by two seconds, and its backup was refused. After 4,100 more commits
over two hours, with its history gone, the backup was made, with a gap.

**Cause.** With every shard written again, the fix for 22 sees a rollback only by its dates. The timeline thins those to 2% of
their age.

**Fix.** The refusal leaves a note in the place, which names the copy and the backup. It counts when the store's history can no
longer tell. So a schedule stays refused until `--take-over`.

A second sign needs no earlier try. The last backup has each client's last receipt. If the store's table proves that one of those commits was never saved, as it would for a retry, the store took another course.

**Test.** `a_rollback_that_was_refused_once_stays_refused_when_its_dates_are_thinned` and `a_rollback_of_a_client_s_commit_is_refused_whenever_the_first_try_comes`, which each fail without their fix.
`a_table_lacks_no_commit_of_its_own_past_whatever_it_has_forgotten` guards against a false refusal.

**What is left.** No backup is tried while the signs last, and the lost commits had no identity, or their clients have gone on or are forgotten. The store then has no root, shard, date or receipt from that stretch, so one
that passed through the backup can look just the same. A rule that refused it would refuse every backup after a gap. Only a new
record in the store of its own ancestry could tell them apart, and the format does not change in this release.

**Cost.** One more read, and a pass over the clients, in a backup that has a gap. If the right directory is put back after its history has gone, it needs
`--take-over` too.

Known issue: If a directory is put back to an older state, writes again every shard that it had lost commits in, and no backup is refused for that until its history is gone and the lost stretch is under 2% of its age, the place takes it as the same line. That also needs the lost commits to have had no identity, as in the library or with `--dir`, or their clients to have gone on or been forgotten. A refusal of a replica or a stale directory that was only behind does not count. That backup reports a gap. Back up on a schedule, and use `--take-over` after a rollback.

Expected to fail: crates/backup/tests/backup/clocks.rs::a_rollback_is_refused_by_a_first_try_that_comes_after_its_dates_are_thinned
