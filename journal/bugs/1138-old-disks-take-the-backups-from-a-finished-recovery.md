# 1138. REGRESSION of 1102: old disks take the backups from a finished recovery

Status: open
Found by: the tester of the fixes of backups

**Promise.** backup.md: a recovered partition's "old nodes never take the job back".

**Trigger.** No catalogue. A node is forced on, and the other two are refilled at their addresses. The partition is healthy and backs up. Later its machines boot from snapshots from before the recovery.

**Seen.** After: within 10 s `restore` gives the old value with exit 0, and status shows no problem (4 of 4). The newer backups are still listed. Before: it gives the new value, and status warns (3 of 3). The control holds, and so does a run with a current catalogue.

**Cause.** `map::has_left_own_recovery` takes "serves in an earlier era" for "was emptied", and `has_gained_no_node` stays true for a recovery that was refilled under the same ids.

Expected to fail: lose/old-disks-take-the-backups-from-a-finished-recovery
