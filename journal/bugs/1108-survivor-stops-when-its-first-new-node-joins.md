# 1108. REGRESSION of 1035: after `force-recover`, the first `replace` stops the partition, and can cost saved commits

Status: open
Found by: the tester of the fixes of recoveries

**Promise.** failures.md's recipe for two lost nodes: force the third on, then replace the others.
**Trigger.** Just that recipe, where the new node needs an image (a partition older than its history, or seeded, or restored), and `replace` follows at once, as from a script, with no commit or checkpoint between. On an idle store a pause of 2 s failed, and 5 s or more held.
**Seen.** The survivor fails with "it has led from an old disk, as node NEW shows". No leader, no reads or commits, and `replace` fails. 5 of 5, once with a short history and no seed. First seen in the storm of recoveries, for over 3 minutes. The build before the fixes holds, 2 of 2, and so does the control.
**Loss.** With the script's `one-copy`, the survivor saves a commit during the fetch. The `force-recover` that status then advises goes on from the NEW node, though the survivor runs, and a read gives the older value. 3 of 3; the earlier build and the control hold. The survivor says that it holds saved commits.
**Cause.** The image ends at the last commit, before the recovery's entry. So it has the old three voters, and yet the new epoch. `stature` (node/outgrown.rs) then says `Grown`, since the store's epoch equals `log_epoch`, and `is_outgrown_by` holds at the sole survivor. A node that `is_left_behind` should tell no stature, or `shares_epoch` should compare the logs' eras.

Expected to fail: stuck/survivor-stops-when-its-first-new-node-joins
