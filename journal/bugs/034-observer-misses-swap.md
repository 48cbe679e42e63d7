# 34. A paused observer missed a swap for an older copy

Status: partly fixed
Found by: the review of 5e87bd0

**How it showed.** An observer slept while its directory was put back and went on past the root that it had shown. It then said fresh in the other history.

**Cause.** Where history no longer reached the shown root, any higher `seq` passed for its successor.

**Fix.** Before its first checkpoint of a new root, each run of a lone store adds its number and the `seq` that it found to the file `runs`.
An observer remembers the runs that led to its root. If a later one started below that root, the directory went back, and the observer says
`replaced`. A replica needs none of this: an older copy of it can only catch up with the same history.

**Test.** `swaps::a_copy_is_noticed_though_its_history_has_passed_the_shown_root` in the simulator's `observer` suite fails without the fix.
`wrong/observer-misses-swap` holds.

**What failed.** Saying stale whenever history is too short for a proof failed six tests and the storms: a healthy restart looks the same.
Writing `runs` with no sync failed 2 of 3,000 storms, where a list that had been seen empty came back. Listing a run before its first record
would close the hole below, but an open of a clean store may write nothing, and a commit only its own files.

**Cost.** One small file, written and synced once in each run that commits. Earlier releases ignore it.

Known issue: an observer can still miss a swap if, with no call of its own meanwhile, the copy's node passes the shown `seq`, crashes before its first checkpoint, and later drops that `seq` from history. Open observers again after putting a directory back.

Expected to fail: testing/sim/tests/observer/swaps.rs::a_copy_is_noticed_though_its_first_run_made_no_checkpoint
