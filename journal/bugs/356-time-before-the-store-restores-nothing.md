# 356. `restore --at` a time before the store existed exited 0

Status: fixed
Found by: the tester of backups and the operator's commands

**How it showed.** If the first backup was of an empty store, a wrong date gave that one.

**Cause.** Only a commit's date could show that a time was too early.

**Fix.** A time before such a backup is refused, as one before the first commit is.

**Test.** `a_time_before_the_first_backup_of_an_empty_store_is_refused`. Without the fix it gives seq 0.

**Cost.** None.
