# 999. An interrupted `dump --from` leaves decrypted shards behind

Status: open
Found by: the tester of the operator's tools

- **Promise:** P243, in spirit: the manual says that the shards go into `TMPDIR`, but not that they stay. The folder has mode 700, so this is minor.
- **Trigger:** Ctrl-C during `dump --from --group`.
- **Seen:** A folder stays in `TMPDIR` with plain values, also of other groups. No purge reaches it. 3 of 3 runs; the control held once.
- **Cause:** `read` (crates/cli/src/groups/saved.rs) relies on the drop of a `TempDir`, which no signal runs.

Expected to fail: secure/interrupted-dump-leaves-decrypted-shards
