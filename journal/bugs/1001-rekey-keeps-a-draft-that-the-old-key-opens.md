# 1001. `rekey` keeps a draft that the old key opens

Status: open
Found by: the tester of the operator's tools

- **Promise:** P247, P243. Unlike 946, the reader needs nothing from before the rekey but the old key.
- **Trigger:** In a folder, a first backup is killed before it renames `keys/b`. By reading, a killed `rekey` does the same. The script needs strace.
- **Seen:** `keys/b#N` outlasts a backup, a `rekey` and a prune. Copied to `keys/a`, it lets the old key restore. 3 of 3 runs; the control held once.
- **Cause:** Nothing calls `remove_drafts` for `keys` (`rekey`, crates/backup/src/key.rs; `prune_once`).

Expected to fail: secure/rekey-keeps-a-draft-that-the-old-key-opens
