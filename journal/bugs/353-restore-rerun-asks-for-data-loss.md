# 353. The rerun of `cluster restore` asked for `--accept-data-loss`

Status: fixed
Found by: the tester of backups and the operator's commands

**How it showed.** All partitions had been created, and their first backups were under way.

**Cause.** The new leases had the restore's own generation, which made the backups look outdated. The fix for 288 made those first
backups longer: 5.9 MB against 1,300 bytes, for 8 MB of data.

**Fix.** A backup is not outdated if a given node is a member in that generation, at its very root. A node with more is still
refused.

**Test.** `a_restore_can_be_run_again_before_its_partitions_have_backed_up`. Without the fix the rerun is refused. The tester's
script exits 0.

**Cost.** None.
