# 412. A rerun of `cluster restore` condemned a partition that had gone on

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** The command was killed while the peers copied, and a key then expired. The rerun exited 1, and advised an empty
directory. Release 0.2.0 does so too.

**Cause.** Once every partition was created, nothing told an interrupted restore from a cluster that an operator means to take
back.

**Fix.** A restore's intent stays in the map until its command ends, or the members change. Until then a rerun leaves a partition
that serves as it is. Afterwards it refuses, and says that an earlier run may have ended.

**Test.** `a_restore_whose_partitions_have_all_gone_on_is_finished_once`. Without the fix the rerun refuses. The tester's script
exits 0.

**Cost.** A new field, `Intent.restores`. If an interrupted command is never run again, the next restore onto those running nodes
with the same `--at` counts as its rerun, and changes nothing.
