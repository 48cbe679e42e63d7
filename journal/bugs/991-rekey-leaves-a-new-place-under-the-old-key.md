# 991. `rekey` exits 0, and a partition backs up under the old key

Status: open
Found by: the tester of the operator's tools

- **Promise:** P247.
- **Trigger:** The key is changed as the manual says, while the first backup of a partition is retrying its `keys/a` (S3 answers 503, which is retried for three minutes).
- **Seen:** `rekey` exits 0. Backups of that partition then succeed, also of later commits. Once the old key is removed, none of them restores: "no key in --backup-key opens". 3 of 3 runs; the control held once.
- **Cause:** `rekey` (crates/backup/src/key.rs) gives `false` for a place with no key yet, though it has a lease, and the command needs only one success. `prepare_key` has already read the old file, and never wraps the key again. A fix: `rekey` creates the key of such a place with `put_new`, or fails.

Expected to fail: lose/rekey-leaves-a-new-place-under-the-old-key
