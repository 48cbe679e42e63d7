# 1089. A prune deletes every backup of another store that has taken a settled `fork-1` over (journal/leads.md, now with a script)

Status: open
Found by: the tester of restores and recoveries

**Promise.** backup.md: a destination belongs to one store; `prune` always keeps the newest backup.
**Trigger.** A fork is settled. The other copy is restored from `DEST/fork-1`, and goes on backing up there with `--take-over`, which is accepted. `DEST` is then pruned.
**Seen.** 3 of 3, control holds: the prune exits 0, and `fork-1` has no backup left. Low severity.
**Cause.** `fork::prune` removes a settled branch without looking at who owns it now, or at how new its backups are.

Expected to fail: lose/prune-empties-a-branch-that-is-in-use
