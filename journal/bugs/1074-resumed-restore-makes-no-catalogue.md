# 1074. A resumed restore exits 0 with no catalogue, and serves no group (1002 by another way)

Status: open
Found by: the tester of restores and recoveries

**Promise.** restore.md: "After an interruption, the same command resumes"; "leave it out to use the old addresses".
**Trigger.** `cluster restore --from B --take-over`, with no topology, is interrupted after the partitions are created and before the catalogue is. The same command is run a few seconds later.
**Seen.** It exits 0, `cluster status --check` exits 0, and `get --group` times out.
**Cause (by reading).** The restored partitions at once write leases whose map has no catalogue. `topology_of` then gives an empty `catalogue`. The guard of 1002 in `Restore::roots` looks only at partitions that are not started, so an explicit topology with no catalogue should pass on a rerun too.

Expected to fail: stuck/resumed-restore-makes-no-catalogue
