# 1042. Move to a sole survivor stops a healthy group

Status: fixed
Found by: the tester of the fixes of leases

**How it showed.** A group was moved to a partition whose forced recovery had left one voter. The move exited 0, and the group then took no commit.

**Cause.** Bug 1008's fix bars only callers' commits, and a move's are the pool's own.

**Fix.** The mover, which runs on the target's leader, cancels a move from another partition while its own waits for a second copy. That covers the controller's moves too.

**Test.** `refusals::a_sole_survivor_that_takes_no_commits_takes_no_range`, and `stuck/move-to-a-sole-survivor-stops-a-healthy-group`.

**Cost.** Such a move is booked before it is cancelled, though it copies and seals nothing.
