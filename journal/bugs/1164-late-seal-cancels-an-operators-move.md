# 1164. A move that has given way still cancels the operator's

Status: fixed
Found by: CI, in the setup of `promise/restore-makes-a-pooled-partition-plain`

**How it showed.** `cluster move` to an empty partition was cancelled in 1 run of 24, since "its range was moved, split or recovered meanwhile". The range was still at its source, under a tenure two `seq`s later.

**Cause.** A restore turns balancing on again, and the controller was moving that range. It gave way (1128), but a move is cancelled at its target and sealed at its source, so the seal can still apply.
The thaw then ends the tenure that the operator's move was booked under. So does a move of the controller's that ends before it is seen.

**Fix.** That reason is told apart from a recovery, and the command books its move anew from the present deed. Each such round needs another move's seal.

**Not chosen.** A mover could accept a later tenure of the same copy. But reconciles rank copies by the booked tenure.

**Test.** `a_move_is_booked_anew_if_another_has_changed_its_range`.

**Cost.** What was copied is copied again. A command that was interrupted, or whose target runs 0.4.0, must be run again.
