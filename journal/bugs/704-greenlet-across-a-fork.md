# 704. A greenlet that waits across a fork hangs in the child

Status: fixed
Found by: a tester of the change that caused it

**How it showed.** It ignored its timeout.

**Cause.** Its answer goes to the parent.

**Fix.** The child sends a read again on its own client, and raises `Error` for a commit.

**Test.** `test_a_forked_child_reads_again_what_was_under_way_and_repeats_no_commit`
