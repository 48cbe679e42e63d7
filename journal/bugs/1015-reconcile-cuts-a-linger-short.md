# 1015. Reconcile cuts a linger short

Status: open
Found by: the tester of the record

**Promise:** P127. The copy is what `revived` (P177) falls back on, so with lone nodes and backups by hand, its early drop can turn into a loss (not run).

**Trigger:** a group moves from 0 to 1 with `--linger 1d`. While it moves on to 2, the lone node of 1 restarts.

**Seen (3 of 3):** partition 0 drops its copy after 307 to 310 s. **Control** (no restart): still there at 348 s. The script takes six minutes.

**Cause:** the restart reconciles the range. `verdict` (groups/src/reconcile.rs) turns each lingering seal into `Left`, which has no pace, and `Pool::fate` (keeper.rs) gives that the default of five minutes. By reading, any reconcile does it, as does the retirement of the move's target.

Expected to fail: promise/reconcile-cuts-a-linger-short
