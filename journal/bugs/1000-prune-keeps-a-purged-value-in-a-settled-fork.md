# 1000. A prune after a purge keeps the value in a settled fork

Status: open
Found by: the tester of the operator's tools

- **Promise:** P220.
- **Trigger:** Backups fork. A value is deleted and purged. The new backup is the `--take-over`, and `prune --keep 1` follows.
- **Seen:** The prune exits 0 and lists one backup as kept. Two packs in `fork-1` have the value. By reading, they go only after another backup and prune, and an idle store makes none. 3 of 3 runs; the control held once.
- **Cause:** `fork::prune` (crates/backup/src/fork.rs) removes a branch only if `settled < oldest`, though all of the branch is older than the settling backup.

Expected to fail: secure/prune-keeps-a-purged-value-in-a-settled-fork
