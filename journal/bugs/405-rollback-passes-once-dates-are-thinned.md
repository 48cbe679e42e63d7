# 405. A rolled-back store joined its backups' line once its dates were thinned

Status: fixed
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

**What was left.** No backup was tried while the signs lasted, and the lost commits had no identity. The store then had no root, shard, date or receipt from that stretch.

**The root fix.** Format 3 has a [line](../storage/lines.md) in each record, so the question is a lookup, and a backup that cannot be proven to follow is refused. The sign from receipts went, with its test.
`a_rollback_is_refused_by_a_first_try_that_comes_after_its_dates_are_thinned` was expected to fail, and passes.
