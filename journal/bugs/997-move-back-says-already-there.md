# 997. Move back says already there

Status: fixed
Found by: the tester of the record

**How it showed.** While a group was moving to partition 1, `cluster move --to 0` exited 0 with `already_there`. The group ended in 1.

**Cause.** `Pool::begin` saw that the target served the positions, and returned before it looked for other moves.

**Fix.** It first asks each partition that may have a copy. An operator's move elsewhere refuses it, and the controller's is cancelled. Then it checks that the positions are still served.

**Test.** `refusals::a_group_that_is_moving_away_is_not_already_there`, and `wrong/move-back-says-already-there`.

**Cost.** There is no `already_there` while a partition that may have a copy is down.
