# 1075. `cluster move --linger 1h` exits 0, and the source drops its copy at once

Status: open
Found by: the tester of a pool on bad disks

**Promise.** P127, P121.

**Trigger.** The same move is already under way, by an earlier command or (by reading) by the controller.

**Seen.** Exit 0 with no warning, and the copy is gone within 12 s. 3 of 3; the control holds.

**Cause.** `Pool::begin` (groups/src/opening.rs) returns the move under way without comparing its `Pace`. `--move-rate` is dropped likewise.

Expected to fail: promise/move-ignores-the-linger-of-a-second-command
