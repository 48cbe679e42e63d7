# 978. Resumed drill has no copy of a moved group

Status: fixed
Found by: the tester of backups

**How it showed.** A resumed drill exited 0, and never served a group that had moved.

**Cause.** Its roots were far apart.

**Fix.** `cluster restore` needs `--accept-data-loss` if no root has a copy of some groups.

**Test.** Only the script `resumed-drill-has-no-copy-of-a-moved-group.py`.

**Cost.** It reads one shard of each partition. Not measured.

**What failed, and what is left.** It refuses, and does not resume with the first run's roots. `--dry-run` does not check.
