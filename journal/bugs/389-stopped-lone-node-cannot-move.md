# 389. A lone node that was stopped in order after an expiry or a crash could not be moved

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** `--recreate` said that it had not stopped cleanly, also after the start and stop that it advised. The fix for
113 caused it.

**Cause.** That fix went by the manifest, which says that the store is closed only if its last root was returned.

**Fix.** In that case the node notes its root in the file `stopped`. A copy passes if it opens at that root.

**Test.** `a_lone_node_that_stopped_at_a_root_which_nobody_was_given_can_be_moved`, in which the last recreation is refused
without the fix. The tester's script exits 0.

**Cost.** Such a stop reads the log's tail again, and writes one small file. Not measured. A node of 0.2.0 writes none, so make an
empty commit before stopping one.
