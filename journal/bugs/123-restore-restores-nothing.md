# 123. `cluster restore` exited 0 and restored nothing

Status: fixed
Found by: the tester of backups

**How it showed.** One old node survived at the newest root, and seated its blank peers. The partition had no leader afterward.

**Cause.** A seat at the right root passed for a finished restore, and turned off the check for old nodes.

**Fix.** That check always runs. A seat counts as restored only in a later generation than the backup's, or in a restored
partition that has a leader. The command waits until every partition that it found seated serves.

**Test.** `an_old_node_at_the_newest_backup_s_root_does_not_pass_for_a_restored_one`, which fails with the binary of 5e87bd0.
`wrong/cluster-restore-restores-nothing` exits 0.

**Cost.** None.
