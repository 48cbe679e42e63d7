# 1183. Controllers seal cancels an operators move

Status: fixed
Found by: the tester of the record

**Promise.** P121. It forces the cancellation that known-issues.md lists as not traced.
**Trigger.** An operator moves a group while the seal of a move of the controller, of the same range, is being saved. `--fsync-delay 1s` widens that.
**How it showed.** "the move was cancelled: its range was moved, split or recovered meanwhile": 2 of 2. The control holds.
**Cause.** By reading: `Pool::begin` books the tenure that it read before it overruled the rival. The seal then lands and thaws under another version, so `Mover::source` refuses.

**Fix.** It is bug 1164, which has the test and the cost. `promise/controllers-seal-cancels-an-operators-move` holds too.
