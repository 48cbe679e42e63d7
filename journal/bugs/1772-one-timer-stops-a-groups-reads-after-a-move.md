# 1772. After a move, one due timer stopped a group's reads for over 30 s

Status: fixed
Found by: the tester of timers and holds

**How it showed.** A range of a million users moved. A get by one whose timer then fell due failed after its whole 30 s.

**Cause.** The new owner found timers by a paced walk of all groups, and a read that had found a late one did not tell it.

**Fix.** A mover writes the hints of [the index](../groups/timer-index.md) as it copies, and the timekeeper reads those. A copy that is not indexed yet is still walked, but a leader no longer paces that, and a read that must wait hands it its queue.

**Test.** `a_timekeeper_keeps_only_what_is_due_soon_and_finds_that_in_one_slice_after_a_move`, and stuck/one-timer-stops-a-groups-reads-after-a-move, in which her read now takes under 0.1 s.

**Cost.** One small key for each commit that sets timers.
