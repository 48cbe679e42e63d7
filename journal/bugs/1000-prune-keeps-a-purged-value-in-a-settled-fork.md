# 1000. A prune after a purge keeps the value in a settled fork

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** After a purge, a `--take-over` and `prune --keep 1`, the value was still in `fork-1`.

**Cause.** A branch went only with the backup that settled it, and an idle store makes no later one.

**Fix.** It goes with the backups before that one, as the other copy's do.

**Test.** `either_copy_settles_a_fork_and_the_branch_is_pruned_with_the_backups_before`, which used to require the later removal.

**Cost.** A rejected copy is kept for one backup less.
