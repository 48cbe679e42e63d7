# 977. Restore makes a pooled partition plain

Status: fixed
Found by: the tester of backups

**How it showed.** A pool was restored to a time before one partition was added. That one came back plain, so it could neither take groups nor retire.

**Cause.** Only `cluster init --groups` made an empty partition pooled.

**Fix.** A partition that starts empty takes its kind and shard count from its last backup. With none, it is pooled if all the others are.

**Test.** Script in CI: promise/restore-makes-a-pooled-partition-plain

**Cost.** One more record is read for such a partition.

**What is left.** The map does not record the kind. So `add-partition --recreate` with no seed still goes by `--groups`, and a mixed cluster's partition with no backup is a guess.
