# 939. One disk error fails status for ever

Status: open
Found by: the tester of stated limits

**Promise:** P55, P69.

**Trigger:** a quiet lone node's syncs fail for a moment, and no commit follows.

**Seen:** 3 of 3. `cluster status --check` still fails 45 s later, though the next commit is saved.

**Control:** holds with no error.

**Cause:** only a saved batch clears the fault (crates/store/src/disk_health.rs).

**The finder's proposal:** after a failure, try the failed files again until they pass, and then clear it. Only a store that has had an error writes.

**Elsewhere:** readiness and alerts that use the same state.

Expected to fail: wrong/one-disk-error-fails-status-for-ever
