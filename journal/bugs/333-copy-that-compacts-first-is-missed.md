# 333. An observer missed a swap if the copy's run made a checkpoint with no new root, and then crashed

Status: fixed
Found by: the tester of the store's fixes

**How it showed.** A cleanly closed copy was put back under a paused observer. Its node purged, took three commits and was killed. Once history had passed the shown root, the observer
said fresh in the other history.

**Cause.** The fix of 34 lists a run before its first checkpoint of a new root, or at the next open if the manifest still says closed. The purge's checkpoint had no new root, and no longer said closed.

**Fix.** A run is also listed before any manifest that does not say closed. So a run that is not listed has left the manifest closed, and the next open finds it.

**Test.** `swaps::a_copy_is_noticed_though_its_first_run_checkpointed_only_before_its_commits` was shown a root of the other history without the fix. The tester's script holds.

**Cost.** A run that only compacts now writes the small file `runs` too.
