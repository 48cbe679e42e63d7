# 1139. A prune empties a branch that is given as `fork-1` (1089 and 1104 by another way)

Status: open
Found by: the tester of the fixes of backups

**Promise.** backup.md: `prune` always keeps the newest backup.

**Trigger.** After a fork is settled, the copy that forked goes on with `cd PLACE; backup --to fork-1`. PLACE is pruned.

**Seen.** All of its backups are deleted (3 of 3 after). `./fork-1` holds. Before, both spellings fail.

**Cause.** 1104 changed the test of the name to `contains("/fork-")`. By reading, the test of 1089 matched this spelling.

Expected to fail: lose/prune-empties-a-branch-named-by-a-relative-path
