# 1240. With a slow clock, a woken survivor answers for a later one that has not replaced it

Status: open
Found by: the fixer of 1217

**How it shows.** There is no catalogue. A is forced on, and suspended. B is forced on with `--off A --one-copy`, by a clock that is an hour slow, and saves a key. A wakes before it is replaced.
B stops, and a new client reads that key as absent, 1 of 1. B keeps the commit.

**Cause.** Only the clocks order [two recoveries that never met](../limits.md#two-recoveries-that-never-met). The fix of 1217 needs a replacement that contradicts them.

**Weighed, and not built.**

| Option | Why not |
|---|---|
| Both sides always stop | It would end the wrong answer. But with right clocks, an earlier survivor that boots would then stop the later one, and the script of 1056 requires that to serve |
| Compare the clocks when the sides meet | The slow one may have been set since |

Known issue: with no catalogue, if a second forced recovery is made by a clock that is behind the first, and the first survivor runs again before it is replaced, it answers without the second's commits. Keep it off until it is replaced.

Expected to fail: wrong/woken-survivor-answers-before-it-is-replaced
