# 993. `restore --seq` gives a dropped commit if the newest record is missing

Status: open
Found by: the tester of the operator's tools

- **Promise:** P260, P248, P83.
- **Trigger:** A partition is recreated from an earlier root, and uses a `seq` again. The record of its one scheduled backup goes missing.
- **Seen:** A plain restore refuses. `--seq` exits 0, with the commit that the recreation dropped. 3 of 3 runs; the control held once.
- **Cause:** `Route::find` (crates/backup/src/restore.rs) calls `Covered::expect_none_after` only without `--seq`, so the old line passes for the newest.

Expected to fail: wrong/restore-by-seq-gives-an-earlier-epochs-commit
