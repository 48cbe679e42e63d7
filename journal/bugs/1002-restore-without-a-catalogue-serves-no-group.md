# 1002. A pool restored with no catalogue is "healthy", and serves no group

Status: open
Found by: the tester of the operator's tools

- **Promise:** P253, P69.
- **Trigger:** `cluster restore` of a pool, with a topology that has no `catalogue` line. restore.md asks only for "as many partitions as there were".
- **Seen:** The restore exits 0. Every read times out, and no message names the catalogue. `cluster status --check` exits 0 with `healthy: true`. `add-catalogue` mends it (tried once). 3 of 3 runs; the control held once.
- **Cause:** `Restore::run` (crates/cli/src/admin/restore.rs) has `groups: false`, so it never asks for a catalogue, which a reconcile needs. Only the catalogue reports unserved ranges to `status`.

Expected to fail: stuck/restore-without-a-catalogue-serves-no-group
