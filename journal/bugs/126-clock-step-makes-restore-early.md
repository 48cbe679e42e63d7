# 126. A clock step of 1 s made `restore --at` early by a whole idle spell

Status: fixed
Found by: a tester who followed other testers' leads

**How it showed.** A restore lacked two commits that were saved 20 s before the time asked for.

**Cause.** Commits that were dated before their predecessors counted as made at the date of the next batch, however much later
that came.

**Fix.** They count as made after the latest date by no more than they were behind it. So the error is at most the step.

**Test.** `catalog::timeline::tests::a_small_step_back_does_not_date_commits_after_the_pause_that_follows`. On the old code it
gave seq 9 for 10. `wrong/clock-step-makes-restore-early` holds.

**What failed.** Dating them at the latest date itself made `seq_at` late after a clock that was a year behind for one commit,
which an older test caught.

**Cost.** None.
