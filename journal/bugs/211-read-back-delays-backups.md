# 211. Reading packs back made scheduled backups late

Status: fixed
Found by: the tester of the fixes to replication and backups

**How it showed.** With a rate below the size of the store over `--backup-keep`, 3 backups were made where 22 were due.

**Cause.** The fix for 21 caused it. Each round read its share of the old packs before its backup, and a late round had a larger
share.

**Fix.** The reading has a thread of its own, and no round waits for it (`server/src/backups/audit.rs`). Damage starts a backup at
once. A reading that cannot keep its cycle warns.

**Test.** `backups_do_not_wait_for_the_old_packs_to_be_read_back`, which gives up waiting for a backup without the fix. The
tester's script exits 0, with 23 backups.

**Cost.** The place may be read at `--backup-rate` while a backup reads the store at that rate.
