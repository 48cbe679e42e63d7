# 1104. A prune deletes all of another store's backups, if that reaches `fork-1` by a link (1089 by another way)

Status: open
Found by: the tester of the fixes of recoveries

**Promise.** `prune` always keeps a store's newest backup.
**Trigger.** 1089's steps, with `--to` a symbolic link to `place/fork-1`.
**Seen.** After the prune, `restore` finds no backup there, 2 of 2. The control, by the real path, holds.
**Cause.** `claim_if_branch` goes by the spelling of the destination. A bind mount or an export would hide it from `canonicalize` too, so claim at every `--take-over`, or have the prune read the branch's newest record.

Expected to fail: lose/prune-empties-a-branch-behind-a-link
