# 315. A partition that was recreated from its place's owner never backed up again

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** A restored store had taken the place over while it served alone, and then seeded `--recreate`. Every scheduled
backup was refused as another copy's.

**Cause.** The partition's origin named the directory in its new epoch, and the backups in its old one. Before the fix for 43 the
founder passed as the same directory in any epoch.

**Fix.** The origin has the epoch that the seed came in.

**Test.** `a_partition_that_is_recreated_from_its_place_s_owner_goes_on_in_that_place`. Without the fix no backup comes. The
tester's script exits 0.

**What was left.** A creation that failed after it had drawn the new epoch: see [1162](1162-recreation-forgets-its-seeds-epoch.md).

**Cost.** Not measured.
