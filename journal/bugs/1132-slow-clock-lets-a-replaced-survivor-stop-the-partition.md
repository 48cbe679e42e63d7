# 1132. With a slow clock, the replaced survivor of an earlier recovery stops the partition

Status: fixed
Found by: the second reader of the changed tests

**How it shows.** As 1020, where the later survivor's clock stays an hour slow. The three healthy members stop answering when the old survivor boots. No wrong value was seen.

**Cause.** With no catalogue, the fixes of 1020 and 1056 order recoveries and departures by wall clocks.

**Weighed, and not built.** [Clocks are all that order the two](../testing/limits.md#two-recoveries-that-never-met).

| Option | Why not |
|---|---|
| A replaced survivor that has gained no node always gives way | A later recovery on a replaced node looks the same, and may have saved commits, with `--one-copy` or with nodes that were refilled at their addresses |
| The side with a live quorum wins | Old nodes that boot would then end that later recovery, against P71 |
| The survivor gives way if it has saved nothing | Only it knows that, and the members must stop on its map alone. They cannot take back a term, and to let them would have old nodes serve again, against P71 |
| Compare clocks when the sides meet | The slow node may not be the one that is met, and may have been set since |
| Take both times from the operator's command | It often runs on the slow machine |

**Fix.** The stop is now the rule, with any clocks, since the right answer cannot be known. Every node that stops names the one command that ends it, `cluster force-recover --keep NODE`, and that works while the old survivor runs ([sides](../control/sides.md)).

**Test.** `stuck/slow-clock-lets-a-replaced-survivor-stop-the-partition` requires that both sides stop and name the command, that it works at the first try, and that gossip does not bring the stop back.

**Cost.** The command starts a new epoch, so clients and feeds begin again.
