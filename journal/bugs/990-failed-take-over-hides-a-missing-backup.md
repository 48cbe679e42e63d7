# 990. A failed `--take-over` makes a restore fall back in silence

Status: open
Found by: the tester of the operator's tools

- **Promise:** P83, P248.
- **Trigger:** The newest scheduled record is missing. A `backup --take-over` fails, since the bucket denies its packs.
- **Seen:** Before it the restore refuses. After it the restore exits 0 with the older backup. 3 of 3 runs; the control held once.
- **Cause:** `Attempt::run` calls `Lease::cede` (crates/backup/src/lease.rs) before it copies, and that writes `covered: None`.

Expected to fail: lose/failed-take-over-hides-a-missing-backup
