# 501. `cluster status --check` passes a lone partition whose disk takes no writes

Status: open
Found by: the tester of the last fixes

**How it showed.** Its ext4 had turned read-only. For 24 s every put was refused as `disk_error`, and the check exited 0. Release 0.2.0 has it too, and the fix of 491 does not reach it.

**Cause.** A node reports only failing flushes and checkpoints. When a commit's own write fails, nothing is saved, so neither is due. A replica closes its store, and so shows it.

**What failed.** No fix was built: it was found after the code was frozen. Left to try: report a last batch that the disk failed.

Known issue: `cluster status --check` passes a partition of one node that refuses every commit for a disk error, as on a file system that has turned read-only. Watch your clients' `disk_error` refusals, or run three copies.

Expected to fail: promise/status-passes-a-lone-partition-on-a-dead-disk (race)
