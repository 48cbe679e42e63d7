# 1067. `cluster restore --at` falls back in silence if a retired partition's last records are missing (916 and 992 by another way)

Status: open
Found by: the tester of restores and recoveries

**Promise.** restore.md: a restore "never falls back to an older backup by itself", and refuses a time that no backup is known to cover.
**Trigger.** A partition is retired, and its last records go missing. (At a period of 15 minutes, that can be one or two.) The pool is restored, with all partitions, to a time that those covered.
**Seen.** 4 of 4: exit 0 with no `--accept-data-loss`, and the group has a value that had been replaced 4 s before that time. Control holds, and with `live` (not retired) the same damage is refused.
**Cause.** The shortcut "A retired partition has made its last backup" in `Archive::root` takes `last_left` for any later time, without comparing its `seq` with the placement's `retired`, or looking at the lease.

Expected to fail: lose/restore-passes-a-retired-partitions-missing-backups
