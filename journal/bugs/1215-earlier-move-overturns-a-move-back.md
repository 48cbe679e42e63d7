# 1215. Not a regression (the rest of 1198), minor: an overridden move still undoes a move back to its source

Status: fixed
Found by: the tester of the fixes of fixes

**Promise.** As 1198. No data is harmed.
**Trigger.** `move --to 2` waits for its paused target. The operator moves the group to 1, and then back to 0. Partition 2 returns.
**Seen.** The first command takes the group to 2, and exits 0, 2 of 2. `control` holds.
**Cause.** `Mover::source` takes "the source serves the positions" for proof that no operator has moved them.

**Fix.** The positions must still be in the copy that the move was booked from. A move back makes a new one.

**Test.** `interrupted::nor_is_one_whose_range_has_left_and_come_back`.

**Cost.** The command is also cancelled if the controller has split those positions off, and the source has already dropped their old copy.

Script in CI: promise/earlier-move-overturns-a-move-back
