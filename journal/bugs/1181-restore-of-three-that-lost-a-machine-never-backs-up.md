# 1181. Restore of three that lost a machine never backs up

Status: open
Found by: the tester of the record

**Promise.** P254, P69, P85. It is 1141 with three partitions in place of two.
**Trigger.** A restore loses the machine of partition 1 before partition 2 is created. Partition 1 is recreated.
**Seen.** Partition 0 saves commits and makes no backup. Status says to run the restore again, and that is refused: 2 of 2. The control holds. Recreating partition 2 as well was not tried.
**Cause.** `check_restore_stands` heeds `can_resume` only for the catalogue. `plan_roots` resumes only if all generations are equal.

Expected to fail: stuck/restore-of-three-that-lost-a-machine-never-backs-up
