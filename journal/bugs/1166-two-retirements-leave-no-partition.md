# 1166. Two retirements at once leave no partition to take the groups

Status: fixed
Found by: the tester of a pool on bad disks

**How it showed.** Both partitions of a pool began to retire. No range could move, and both commands failed.

**Cause.** Each looked for a partition that stays before it saved its own record.

**Fix.** Each looks again once its record is listed. If none stays, it takes the record back, and the command starts over. A rerun looks too, which mends a call that was cut off in between.

**Test.** `interrupted::of_the_last_two_partitions_only_one_is_retired`.

**Cost.** One read.
