# 1141. REGRESSION of 1103 and 1118: a restore that lost a machine cannot be ended, and makes no backups

Status: open
Found by: the tester of the fixes of backups

**Promise.** restore.md: the same command resumes. failures.md: status gives the way out.

**Trigger.** The restore of a plain cluster with a catalogue loses a machine midway. A new topology is refused with the advice to use `add-partition`, so that partition is recreated.

**Seen.** After: all partitions serve, but partition 0 makes no backup. Status says to run the restore again, which is refused (3 of 3). `add-catalogue` ends it, which no message names. Before: it backs up, and the rerun exits 0 (3 of 3). The control holds.

**Cause.** The intent waits for a catalogue, while `plan_roots` resumes only if all partitions share a generation.

Expected to fail: stuck/restore-that-lost-a-machine-never-backs-up
