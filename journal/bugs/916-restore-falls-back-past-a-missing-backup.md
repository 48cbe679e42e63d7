# 916. Restore falls back past a missing backup

Status: open
Found by: the tester of stated limits

**Promise:** P83.

**Trigger:** the record of the newest backup by hand goes missing, as in an incomplete copy of the destination.

**Seen:** 3 of 3. `backup check` and `restore` exit 0, and the older value comes back.

**Control:** holds with nothing missing.

**Cause:** `Covered::expect_none_after`, called in crates/backup/src/restore.rs, reads notes that only a schedule writes.

**The finder's proposal:** write that note after every backup. It costs one small object. A destination that loses both cannot be told.

**Elsewhere:** a missing oldest record looks pruned; a prune should note its boundary.

Expected to fail: lose/restore-falls-back-past-a-missing-backup
