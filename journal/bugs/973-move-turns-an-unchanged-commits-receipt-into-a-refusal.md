# 973. Move turns an unchanged commits receipt into a refusal

Status: open
Found by: the tester of the record

**P119, P181:** "a move keeps receipts", and a repeat "gives the same receipt".

**Trigger:** plain use, with no fault. A commit with your own identity changes nothing (`skip_unchanged`, or a conflict). Its group moves, as balancing does by itself. The caller repeats it. Issue 275 names only restarts, elections and drains.

**Seen (3 of 3):** both repeats are `refused: superseded … send it as a new commit`, though one had a receipt. Following that advice overwrites a later value. The message also shows the internal name, `\x00copy …`.

**Control:** with no move, both get their first answers (2 of 2).

**Cause:** such answers live only in `Ledger::verdicts` (`store/src/ledger.rs`). `Clients::hand_over` (`tree/src/catalog/handover.rs`) carries the used number, but not the verdict. So `Ledger::outcome_of` at the target says `superseded`.

**The finder's proposal:** hand the copy's verdicts to the target's memory with the last piece. Until then, add moves to issue 275.

**Elsewhere:** splits in place, and `retire`.

Expected to fail: promise/move-turns-an-unchanged-commits-receipt-into-a-refusal
