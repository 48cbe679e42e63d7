# 314. `watch --dir --since` said `too_old` after a purge, though history had every later commit

Status: fixed
Found by: the tester of the last fixes, as a lead

**How it showed.** After a purge, a commit and a checkpoint, a date between the purge and that commit was too old for `--dir`, and not for `--addr`.

**Cause.** History has no date for the commit before its first. The search took that from the manifest's last record, which had moved on.

**Fix.** It asks the manifest's timeline, as `--addr` does in that case. That errs early by up to a second, and the answer is then still `too_old`.

**Test.** `dates::a_search_finds_the_start_of_history_after_a_purge_and_a_checkpoint` got `TooOld` without the fix.

**Cost.** None.
