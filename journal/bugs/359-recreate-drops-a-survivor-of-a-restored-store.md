# 359. `--recreate` dropped a survivor's commits if the partition began with a rollback

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** As 338, but the store was rolled back while it was alone, and then seeded the partition.

**Cause.** The fix for 338 saw only epochs that began after the partition had.

**Fix.** A seed outranks a survivor by its `seq` only if its label names that very partition.

**Test.** `a_seed_from_before_the_partition_does_not_outrank_a_survivor_by_its_seq`. Without the fix the recreation exits 0. The
tester's script exits 0.

**Cost.** A seed with no label, as from a backup of 0.1.0, needs `--accept-data-loss` beside a survivor that lags it.
