# 994. `restore --at` gives the rejected copy of a settled fork

Status: open
Found by: the tester of the operator's tools

- **Promise:** P241. "Afterward `--at` refuses a time in the wrong copy's backups."
- **Trigger:** the runbook "Backups have forked", with the right copy lost. Restore it from `fork-1`, recreate the partition, and run `backup --take-over`. One commit comes between the new node's first scheduled backup and the take-over, as it would under any load.
- **Seen:** `restore --at` exits 0 with the wrong copy's value, and only the usual warning of an earlier epoch. Without that commit it refuses.
- **Cause:** `Search::run` (crates/backup/src/moment.rs) checks a rival of another epoch only if the *first* backup of its line is the one that settled the fork (`was_settled_by(rival.number)`). A recreated partition begins its line by itself, so the settling backup is a later one. By reading, a take-over that is killed between its record and `fork::settle` does the same.
- **How often:** 4 of 4; the control held 2 of 2.

Expected to fail: wrong/restore-to-a-time-gives-the-rejected-copy
