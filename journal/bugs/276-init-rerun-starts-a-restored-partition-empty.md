# 276. A rerun of `cluster init` started a restored partition empty

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** Partition 0 had been created when the machine with partition 1's seed lost its disk. The rerun exited 0, and
that partition had no keys.

**Cause.** The plan fixed the nodes, but not what they were to start from. Each run judged that anew, by the seeds that were left.

**Fix.** A plan now has the `seq` of its seed. `init` and `add-partition` refuse to finish it from less, unless given
`--accept-data-loss`.

**Test.** `init_does_not_start_a_partition_empty_that_was_planned_with_a_store`. Without the fix the rerun exits 0. The tester's
script exits 0.

**Cost.** A new field, `Placement.intent`. A node of 0.2.0 drops it, and its plans are finished unchecked. The manual has the upgrade finished first.
