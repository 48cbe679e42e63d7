# 1139. A prune empties a branch that is given as `fork-1` (1089 and 1104 by another way)

Status: fixed
Found by: the tester of the last fixes of backups

**How it showed.** As 1089, with `--to fork-1`.

**Cause.** The fix of 1104 looked for a slash before that name.

**Fix.** It needs none.

**Test.** Script in CI: lose/prune-empties-a-branch-named-by-a-relative-path

**Cost.** None.
