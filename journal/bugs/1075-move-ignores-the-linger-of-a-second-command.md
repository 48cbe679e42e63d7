# 1075. `cluster move --linger 1h` exits 0, and the source drops its copy at once

Status: fixed
Found by: the tester of a pool on bad disks

**How it showed.** The same move was already under way. The command exited 0, and the copy was gone within 12 s.

**Cause.** It joined that move, whose pace is fixed when it is booked, without comparing the two.

**Fix.** It is refused if it asks for a longer linger or a lower rate than the move has, and says to cancel that first.

**Test.** `promise/move-ignores-the-linger-of-a-second-command`.

**Cost.** None. The same command still joins its move.
