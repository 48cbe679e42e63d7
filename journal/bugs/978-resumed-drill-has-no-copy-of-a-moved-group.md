# 978. Resumed drill has no copy of a moved group

Status: open
Found by: the tester of backups

**Promise:** P253, P254, P255.

**Trigger:** a drill runs beside the live pool, and one of its nodes crashes after another has finished. Meanwhile the live pool moves a group to the finished partition, as balancing does by itself, and the source drops it. The same command is run again.

**Seen:** 3 of 3 runs. The rerun exits 0. The copy never serves that group, and `cluster reconcile` calls it `lost`, though the backups had it at every moment.

**Control:** with no move it holds.

**Cause:** `Restore::lacking` and `takes_earlier_roots` in `crates/cli/src/admin/restore.rs` keep one partition's earlier root, and give the others their newest. A pool's roots are safe only about one period apart.

**The finder's proposal:** record the first run's roots on all its nodes, and resume with those. Also check, before any partition is created, that the chosen roots have a complete copy of every position.

**Elsewhere:** `--at` with clocks over a period apart.

Expected to fail: promise/resumed-drill-has-no-copy-of-a-moved-group
