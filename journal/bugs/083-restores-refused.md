# 83. Restores that should work were refused

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** `--at` failed for a store that a later backup had found unchanged, for a partition that was added later, and
for an idle time once a first restore had begun a new line. A rerun failed after a kill at the very end, and in a drill whose
original had made a later backup.

**Cause.** A backup that found nothing new wrote nothing, and a new line's lease replaced the only note of the old one's idle
time. A whole store beside the workshop counted as foreign, and a drill wanted the newest root on each run.

**Fix.** An unchanged store is noted in `leases/current`, and a new line's first record keeps the last such time. A partition with
no commit by then counts as having no backup. A rerun that finds its own root removes the workshop. A drill takes a root that its
place still covers, and joins a restore of an earlier backup that is running.

**Test.** `a_backup_that_finds_the_store_unchanged_covers_the_time_since_the_last`,
`a_restore_that_was_interrupted_at_its_very_end_is_finished_by_the_next` and
`a_drill_that_is_run_again_keeps_the_root_that_it_had_restored`, which fail without the fixes. `promise/restore-at-refused`,
`promise/second-restore-to-a-time-refused` and `promise/restore-rerun-refused` exit 0.

**Cost.** A backup of an unchanged store writes one small object.
