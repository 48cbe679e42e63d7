# 277. A rerun of `cluster restore` ignored `--at` for the partitions that it had created

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** After a run that failed half way, one with `--at` exited 0, with partition 0 at the newest root.

**Cause.** That of 276. A created partition may have gone on, so its root cannot be compared.

**Fix.** The plan has the time too, and a run with another, or with none, is refused.

**Test.** `a_restore_is_not_finished_to_another_time_than_it_began_with`, in both orders. Without the fix the rerun exits 0. The
tester's script exits 0.

**Cost.** To change the time once a partition has been created, all directories must be emptied.
