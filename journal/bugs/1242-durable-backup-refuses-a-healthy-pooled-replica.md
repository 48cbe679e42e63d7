# 1242. `backup --durable` refuses every healthy copy of a pooled partition after a letter

Status: fixed
Found by: the tester of the operator's tools

**Promise.** backup.md: "In a pool, add `--durable`", which "copies all that the node has saved, returned or not, and does not fail if it is stale". The changelog's step for a quiet pooled partition is just this: "Give `backup --dir` `--durable`".

**Trigger.** Plain use. Three running copies, a destination that already has a backup, and a last commit that is a letter. By reading, a move's step or an expiry does the same.

**Seen.** On fd5f8b51, 3 of 3, on all three copies: "this replica has commits after seq 3 that its partition may never save … give this backup a place of its own. If no other copy is left, add --take-over". Those commits are saved and were read. No backup is made until a client commits there. In a storm under light load, 3 of 4 `--full --durable` beside a schedule failed so too. Lone nodes passed 11 of 11, and the control holds.

**Cause.** `backup.rs::backup_avoiding` calls `refuse_unsaved` for any stale replicated snapshot. That takes the observer's last *returned* root for what is saved, though `by_its_nodes_word` has the running node's word for more.

**Fix.** `refuse_unsaved` also counts what the running node says it has saved. A crashed node says nothing, so its unsaved commits are still refused.

**Test.** The script, which failed before.

**Lead.** By reading, a backup that loses its pin or is overtaken goes on only at a returned root, so it may still fail and need a second run.

**Cost.** None seen.

Script in CI: stuck/durable-backup-refuses-a-healthy-pooled-replica
