# 1179. Prune empties a branch named by a link

Status: open
Found by: the tester of the record

**Promise.** P239. It is 1139 by another way, and as unusual.
**Trigger.** The forked copy backs up to its branch through a symbolic link. The outer place is pruned.
**Seen.** No backup of that store is left: 2 of 2. The control holds.
**Cause.** `backup_latest` claims a branch only if the path, as spelled, has "fork-".

Expected to fail: lose/prune-empties-a-branch-named-by-a-link
