# 1030. Dumps after a move to a quiet partition miss the group

Status: fixed
Found by: the tester of the fixes of backups

**How it showed.** Just after a move to a quiet partition, dumps of both directories with `--groups` exited with 0, were fresh, and lacked the group.

**Cause.** The move's own commits return no root. So for a second the target showed its root from before the move, and the check of 931 saw no move.

**Fix.** `dump --groups` waits out that second before it looks. Its root then has all that was saved when the command began, or the directory is stale. `--sealed` and `--allow-stale` do not wait.

**Test.** Script in CI: wrong/dumps-after-a-move-to-a-quiet-partition-miss-the-group

**Cost.** One second for each such dump. An observer is not told whether anything later is saved, so it cannot wait only then. The script of 931 now makes about 5 rounds in a move, from 150.

**What is left.** A program that uses `Observed` on several directories [must check `positions` itself](../testing/limits.md#snapshots-of-several-directories).
