# 729. A pool drops a seed's groups

Status: fixed
Found by: a tester who did not write the code

**How it shows.** A restored store of one pool seeds a new partition of another, with `--renumber` and no `--accept-data-loss`. The command succeeds. Its groups
read as empty, and after the linger their keys are gone from its disk.

**Cause.** The seed's parts are stale, so they lose the reconcile to the ranges that serve those positions, though those never had these groups.

**Fix.** It needs `--accept-data-loss`. So does a pooled seed with `--recreate --renumber`, and `init --renumber` on the stores of two pools.

**Test.** `lose/pool-drops-a-seeds-groups`
