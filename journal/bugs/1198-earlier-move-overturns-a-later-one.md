# 1198. An overridden move books itself again, and undoes the operator's later move

Status: fixed
Found by: the tester of the fixes of moves

**Promise.** None in so many words. P121 and P122 are nearest. No data is harmed.
**Trigger.** `cluster move --to 2` waits, since its target is paused, where `--cancel` would have to go too. The operator runs `cluster move --to 1`, which succeeds. Partition 2 comes back while the first command still waits.
**Seen.** The first command says nothing, takes the group from partition 1 to 2, and exits 0. Before the fix (cec19030) it was cancelled, and the group stayed in 1.
**Cause.** `follow` in move_range.rs books anew on `Stage::OUTDATED`, which does not tell the controller's move from another operator's.

**Fix.** A move is booked anew only if its source still serves the positions, or has sealed them for the controller.

**Test.** `interrupted::a_move_that_an_operator_has_overridden_is_not_to_be_booked_anew`, and `promise/earlier-move-overturns-a-later-one`.

**Cost.** It is also cancelled if the controller took the range, and the source has already dropped it.
