# 1196. A short burst of writes takes a moving range out of service for 39 s

Status: fixed
Found by: the tester of the fixes of moves

**Promise.** P118, P125, and pool.md: the cluster "cancels a move of its own that would take over about 5 s".
**Trigger.** The target syncs in 100 ms. A caller writes 80 MB within about two seconds, starting while the move follows its source. Then it stops. No fault.
**Seen.** The controller's balancing move of half the pool: a read fails after 30 s with "no partition served this group", 2 of 2. Before the fix (cec19030) the longest read took 0.2 s.
An operator's move (`operators-move-seals-before-a-bursts-backlog.py`): `pause_ms` 38,915 and 38,648, and reads fail. Before the fix: 211.
**Cause, by reading.** `Mover::seal` takes the first heavy round after a light one as futile, since it is no lighter and no shorter. So it seals at the start of any burst, where following on would have caught up.
`BEARABLE` is compared with the round that has ended, which was short. The pause is the next round, which has all that was written meanwhile. Nothing thaws the range once that has passed 5 s.

**Fix.** After such a round the mover fetches the changes that are left. It seals only if they would take 5 s at most, at that round's pace. Otherwise it follows on, and no move is cancelled for that.

**Test.** `interrupted::nothing_is_sealed_before_a_burst_has_been_copied`, and `stuck/balancing-move-seals-before-a-bursts-backlog`.

**Cost.** A move that stays further behind does not end (1200). Receipts are not measured, and lengthen the pause.
