# 1196. NEW with 1163's fix: a short burst of writes takes a moving range out of service for 39 s

Status: open
Found by: the tester of the fixes of moves

**Promise.** P118, P125, and pool.md: the cluster "cancels a move of its own that would take over about 5 s".
**Trigger.** The target syncs in 100 ms. A caller writes 80 MB within about two seconds, starting while the move follows its source. Then it stops. No fault.
**Seen.** The controller's balancing move of half the pool: a read fails after 30 s with "no partition served this group", 2 of 2. Before the fix (cec19030) the longest read took 0.2 s.
An operator's move (`operators-move-seals-before-a-bursts-backlog.py`): `pause_ms` 38,915 and 38,648, and reads fail. Before the fix: 211.
**Cause, by reading.** `Mover::seal` takes the first heavy round after a light one as futile, since it is no lighter and no shorter. So it seals at the start of any burst, where following on would have caught up.
`BEARABLE` is compared with the round that has ended, which was short. The pause is the next round, which has all that was written meanwhile. Nothing thaws the range once that has passed 5 s.

Expected to fail: stuck/balancing-move-seals-before-a-bursts-backlog
