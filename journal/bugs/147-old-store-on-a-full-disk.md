# 147. A store of 0.1.0 did not open on a full disk

Status: fixed
Found by: a tester who followed other testers' leads

**How it showed.** With no room and no reserve, `serve` exited with ENOSPC on a store that 0.1.0 opened and read.

**Cause.** The open published a manifest in the new format before it served anything.

**Fix.** If that finds the disk full, the store opens as it is. Every record passes one place, which refuses as `disk_full` while the manifest
in force is old, so the formats never mix. A checkpoint stays due, shares no page with the old manifest, and is the upgrade.

**Test.** `the_store_opens_on_a_full_disk_and_is_upgraded_once_there_is_room` in `crates/backup/tests/format`. Without the fix, its open fails with ENOSPC.
`stuck/old-store-does-not-open-on-a-full-disk` holds.

**Cost.** Until there is room for the upgrade, deletes are refused too. A lone store still cannot join a partition before it.
