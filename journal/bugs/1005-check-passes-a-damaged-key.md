# 1005. `backup check` passes a damaged key object

Status: open
Found by: the tester of the operator's tools

- **Promise:** P237.
- **Trigger:** One flipped bit in `keys/a`.
- **Seen:** `check` prints `ok` and exits 0. Every backup then hangs on `keys/b`. Only a later backup or a `rekey` mends it, and the place of a retired partition gets no backup. 3 of 3 runs; the control held once.
- **Cause:** `Place::unlock` (crates/backup/src/key.rs) passes over a bad copy, and `check` never reads both.

Expected to fail: promise/check-passes-a-damaged-key
