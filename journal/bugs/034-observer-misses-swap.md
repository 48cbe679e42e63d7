# 34. A paused observer missed a swap for an older copy

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** An observer slept while its directory was put back and went on past the root that it had shown. It then said fresh in the other history.

**Cause.** Where history no longer reached the shown root, any higher `seq` passed for its successor.

**Fix.** Each run of a lone store adds its number and the `seq` that it found to the file `runs`.
An observer remembers the runs that led to its root. If a later one started below that root, the directory went back, and the observer says
`replaced`. A replica needs none of this: an older copy of it can only catch up with the same history.

A run that follows a crash is listed as it opens. The open of a closed store may write nothing, and a commit only its own files, so that run is
listed before its first checkpoint of a new root. If it crashes sooner, the next open lists it under a hash of its first record, which an
observer that followed it has also read.

**Test.** `swaps::a_copy_is_noticed_though_its_history_has_passed_the_shown_root` and `a_copy_is_noticed_though_its_first_run_made_no_checkpoint` in
the simulator's `observer` suite each fail without their part of the fix. `a_crash_before_the_first_checkpoint_is_not_taken_for_a_swap` guards the
other side. `wrong/observer-misses-swap` holds.

**What failed.** Saying stale whenever history is too short for a proof failed six tests and the storms: a healthy restart looks the same.
Writing `runs` with no sync failed 2 of 3,000 storms, where a list that had been seen empty came back. The first fix listed a run only at a
checkpoint, and so missed one that crashed sooner.

**Cost.** One small file, written and synced once in each run that commits or follows a crash. Earlier releases ignore it. A disk with no room for
it stops neither an open nor a checkpoint, which is bug 467.
