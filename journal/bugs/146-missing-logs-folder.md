# 146. A replica without its `logs` folder reopened for ever

Status: fixed
Found by: the tester of replication

**How it showed.** The open saw nothing wrong, the first append failed, and the replica opened its store again each second.

**Cause.** A missing folder lists as an empty one, and a failed batch did not report its damage.

**Fix.** A writer's open makes a missing `logs` or `tables` folder. A batch that fails on damage reports it.

**Test.** `a_store_that_was_copied_without_its_empty_folders_makes_them_again` in `crates/store/tests/directory.rs` fails without the fix.
`stuck/missing-logs-folder-is-never-repaired` holds.

**Cost.** Two `stat`s at an open.
