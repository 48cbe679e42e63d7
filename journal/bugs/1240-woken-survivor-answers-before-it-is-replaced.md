# 1240. With a slow clock, a woken survivor answers for a later one that has not replaced it

Status: fixed
Found by: the fixer of 1217

**How it shows.** There is no catalogue. A is forced on, and suspended. B is forced on with `--off A --one-copy`, by a clock that is an hour slow, and saves a key. A wakes before it is replaced.
B stops, and a new client reads that key as absent, 1 of 1. B keeps the commit.

**Cause.** Only the clocks order [two recoveries that never met](../testing/limits.md#two-recoveries-that-never-met). The fix of 1217 needs a replacement that contradicts them.

It also happened in a cluster whose catalogue was down.

**Fix.** A recovery ends only the histories that it names, and two that do not name one another both stop. A recovery's leader that was suspended hears its members before it answers again ([sides](../control/sides.md)). To compare the clocks when the sides meet would not do, since the slow one may have been set since.

**Test.** `sides::a_survivor_that_wakes_answers_nothing_and_either_side_can_be_kept` and `sides::once_two_sides_meet_no_read_lacks_a_commit_that_no_recovery_gave_up` in `cluster-sim`. On the real programs, `wrong/woken-survivor-answers-before-it-is-replaced`, also with `either` and `catalogue`.

**Cost.** An earlier survivor that boots now stops the later one, whatever the clocks say (1132). After a stall of over 0.5 s, a recovered partition's leader holds reads until its members answer, for 2 s at most.
