# 410. A bad sector under `purged` stopped backups, and one under `staging/progress` stopped fetches

Status: fixed
Found by: a reading of every place that handles a failed read

**How it showed.** In the simulator, each failed for as long as the file was unreadable, and nothing replaced it.

**Cause.** Both files could do without their bytes, but passed the read error on.

**Fix.** The mark of a purge is now the name of an empty file, so nothing is read. A fetch removes a list of progress that it cannot read.

**Test.** `unreadable::the_mark_of_a_purge_needs_no_read` in the simulator's `store` suite, and `fetching::a_list_of_progress_that_cannot_be_read_costs_only_bytes` in `crates/store`, fail without the fix.

**What failed.** Taking an unreadable mark for a new one was not built: an error that passes would then leave a gap in the backups.

**Cost.** No release had the file `purged`. A read error that passes may cost a fetch some of what it had staged.
