# 180. A wrong clock pruned a recent line after a restore

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** After a restore to an old root, a prune on a clock that was ahead removed every backup of the earlier line.

**Cause.** A record counted as old if its root was, and a new line's first root can be far older than the records before it.

**Fix.** A root that the line inherited proves nothing, so the prune goes on past it.

**Test.** `a_restore_to_an_old_root_does_not_make_the_backups_before_it_old`. Without the fix only backups 3 and 4 are kept.

**Cost.** An earlier line stays until a commit of the new one is as old as the window.
