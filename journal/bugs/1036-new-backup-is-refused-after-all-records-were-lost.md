# 1036. New backup is refused after all records were lost

Status: open
Found by: the tester of the fixes of backups

**Promise:** P81, a backup that exits 0 restores. Minor: it is loud, and a second backup mends it.

**Trigger:** a destination loses all of `backups/`, and keeps `leases/newest`. The operator makes a new backup, with `--full` or without.

**Seen (b1b9a5fe, 4 of 4):** the backup exits 0. `restore` exits 1: "backups/0000000002.backup is damaged: it is missing, though backup 3 was made … make a new one (--full)". Control (only the newest record is lost) holds.

**Cause:** the fix of 916. The new backup gets number 1, and `made::note` writes nothing for number 1, so the old note stays too high. It should also write when a note exists.

Expected to fail: promise/new-backup-is-refused-after-all-records-were-lost
