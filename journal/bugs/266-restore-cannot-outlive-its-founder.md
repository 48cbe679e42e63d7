# 266. `cluster restore` cannot finish if the restoring node loses its disk

Status: fixed
Found by: the tester of the backups' later fixes

**How it showed.** The node lost its disk while its two peers copied from it. The rerun never ended.

**Cause.** That of 269. With both peers seated, the empty store found no majority.

**Fix.** If no peer has any of the log, the rerun restores on the emptied node again, and founds the partition in a later epoch
than the peers were seated in. A blank replica takes such an image, as after a forced recovery. The lost epoch is never used
again, and the founder still needs a blank vote from both peers. If a peer has finished its copy, the rerun waits for that one
instead.

**Test.** `a_restore_outlives_the_disk_that_its_other_nodes_were_copying`. Without the fix the rerun refuses.
`stuck/restore-cannot-outlive-its-founder` exits 0, five times in a row. No test forces the case of a peer that has finished.

**What failed.** The first fix, that of 269, only made the rerun fail at once. It was thought that the peers must give up their
seats.

**Cost.** A new field, `Expected.lost_epoch`.
