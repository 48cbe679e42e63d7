# 1109. Old hole in history stops every start

Status: open
Found by: the tester of the fixes of store

**Regression of 1046.** Promise: guarantees.md 10, "other shards go on"; a covered record costs only history (988).
Trigger: a zeroed block in a record that the checkpoint covers, in the segment in use, and either no inotify queue (seccomp gives EMFILE here) or a `touch` of that segment.
Seen: with no inotify, every start stops with "was overwritten while in use", and `salvage` says "needs no salvage": 9 of 9 starts in 3 runs. With `touch`, 3 of 3; there a restart helps until the next touch. Control 0 of 6. ci2 0 of 9.
Cause: `note_opened` reports each first open as a foreign write (`WriteTimes::note` calls a first insert news), and `is_chain_broken` walks from offset 0, so it judges a hole that was there before the open, and that no restart needs. Start the walk at the checkpoint's place, or report a hole before it as damage.

Expected to fail: stuck/old-hole-in-history-stops-every-start
