# 1030. Dumps after a move to a quiet partition miss the group

Status: open
Found by: the tester of the fixes of backups

**Promise:** P7, P31, P107. Bug 931 is back, and wider than in 0.4.0.

**Trigger:** plain use. A group moves to a partition where no client commits just then. `cluster move` returns, a client commits at the source, and both directories are dumped with `--groups`, source first.

**Seen (b1b9a5fe):** after 4 of 4 moves, both dumps exit 0, neither is stale, and neither has the group. 0.4.0: 0 of 4. Control (a commit at the target too): 0 of 4. This is not 931's "what is left", where the target is read first and the move has not ended.

**Cause:** the fix of 935 undoes that of 931. `Observed::awaits_take` needs the observer to see the move's `Pass::Follow` record. That and the take are the pool's own commits, which now return no root. So the target shows its root from before the move, as fresh, until a second has passed.

**Proposal:** `dump --groups` could refuse, or wait out the second, if the directory has saved roots behind the one it shows.

Expected to fail: wrong/dumps-after-a-move-to-a-quiet-partition-miss-the-group
