# 1074. A resumed restore exits 0 with no catalogue, and serves no group (1002 by another way)

Status: fixed
Found by: the tester of restores and recoveries

**How it showed.** A pool's restore with no topology was interrupted before its catalogue. The rerun exited 0, and no group was served.

**Cause.** The restored partitions had saved a map with no catalogue, and the check for one skipped partitions that were created.

**Fix.** That of [1066](1066-restarted-restore-keeps-an-abandoned-time.md). The check now covers created partitions too.

**Test.** Script in CI: stuck/resumed-restore-makes-no-catalogue

**Cost.** None beyond 1066's.
