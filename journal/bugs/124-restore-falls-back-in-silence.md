# 124. With the newest record missing, a restore fell back in silence

Status: fixed
Found by: the tester of backups

**How it showed.** `backup check` passed, and `cluster restore` gave the backup before.

**Cause.** A missing record counted as damage only between two others.

**Fix.** `check`, and a restore of the newest backup, compare with the root that the lease names. The overrides are `--backup N`,
and `--accept-data-loss` for a cluster. The next backup mends it.

**Test.** `a_newest_record_that_has_gone_missing_is_damage`. Without the fix the restore succeeds.
`lose/cluster-restore-falls-back-in-silence` exits 0.

**Cost.** A restore lists the leases, and reads one. A place with no schedule has no lease, and there a restore only warns of the
packs that are left.
