# 1112. `restore --at` can give a backup's last commit, though it was saved up to a second later

Status: fixed
Found by: the fixer of 1111

**How it showed.** In a simulation, the restore had a commit that was saved 0.7 s after its time.

**Cause.** As [1111](1111-restore-at-keeps-a-commit-saved-just-after.md), where no later record in the same backup stamps that commit.

**Fix.** The image's own stamp can show that the commit was saved by the time, but never that it was not, since it may be a follower's or the backup's. So the later backups' histories are read for the writer's. If there is none, the time is refused.

**Test.** `moments::nor_is_one_that_is_the_last_of_its_backup`, and `a_time_within_a_short_wait_that_no_record_has_stamped_is_refused`.

**Cost.** Until a later commit is backed up, a time between the last commit and that copy's stamp needs `--in-flight`.
From an idle follower's backup, 12 of 12 times just after the receipt were refused, 6 of 12 after 50 ms, and none after 250 ms. From the other copy's, none was.
