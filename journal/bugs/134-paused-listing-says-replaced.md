# 134. A reader that paused inside a listing said `replaced` for good

Status: fixed
Found by: the tester of observers

**How it showed.** After a node's restart, a reader that was held between two `getdents64` calls said that the directory was gone.

**Cause.** The listing missed a new segment and had a later one. The gap passed for the start of history.

**Fix.** `list_segments` lists again at a gap, until two listings in a row agree on where the last one ends. All readers of the commit log use it.

**Test.** `listings::a_segment_that_one_listing_misses_does_not_end_history` in the simulator's `observer` suite says `replaced` without the fix.
`wrong/paused-observer-says-replaced` holds.

**What failed.** The first form of the test passed without the fix: its checkpoint was past the shown root, so history was not needed.

**Cost.** A second listing wherever there is a real gap.
