# 1173. An abandoned recovery's survivor takes the catalogue's list

Status: fixed
Found by: the fixer of a lead from 1078, that `is_over` ignored an abandoned recovery

**How it showed.** A node was forced on while the catalogue was down, and was suspended. The other two went on, and replaced it. When it woke, all three members stopped for good.

**Cause.** The fix of 1021 kept its era from maps and replicas. But its list outranked the catalogue's, which then deposed the true leader. By reading, other partitions would take its calls too.

**Fix.** The catalogue takes no list that names a node which its own list has removed, until its map has that list's era. And a call from an era that the map has as abandoned is refused.

**Wrong guess.** To mend `is_over` alone changed nothing: the catalogue asks that only when it has no list, and the offer can come before any map knows of the recovery.

**Test.** `the_era_of_an_abandoned_recovery_is_over`. Script in CI: stuck/abandoned-survivor-takes-the-catalogues-list

**Cost.** A recovery that is forced on a node after its replacement is listed only once the catalogue has its map, which the command hands out.
