# 376. `backup check` never ended if no backup lasted as long as it read

Status: fixed
Found by: a run of the script of 158 under load

**How it showed.** That script faulted once. With four backups kept and one job it faulted each time, before the fixes for 301 and
352 as well.

**Cause.** The fix for 158 keeps its results across a prune. But once every backup that it began with is gone, it starts on the
present ones, which go in their turn.

**Fix.** It leaves a pass as soon as all of its backups are gone.
The second time it fails, and says what to change. It has then read no backup whole that still exists, so it
cannot report any as sound.

**Test.** `a_check_that_no_backup_outlasts_ends_and_says_so`, which does not end without the fix.
`stuck/check-outlasted-by-prunes` now takes that refusal as an end, and exits 0.

**What failed.** Two or three whole passes took longer than the script allows, since the place grows.

**Cost.** A listing of the records for each damaged pack.
