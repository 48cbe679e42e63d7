# 32. A client forgot that its store was rolled back

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** A client was told of a rollback. After one commit by anybody, it read the old values with no error.

**Cause.** The node compares only `seq`s, and neither client kept the error.

**Fix.** The node marks that failure with the cause `rolled_back`. A client, with its forks and siblings, then fails every request.

**Test.** `later_commits_do_not_hide_a_rollback`, and `test_a_rollback_is_noticed_by_all_that_saw_the_commit_and_for_good`. Without the fix a read was
answered. `a_rolled_back_or_replaced_store_is_noticed` now uses a client for each of its two faults. `wrong/client-forgets-a-rollback` exits 0.

**Cost.** A new value of a trailer. A client must be made anew even if the newer disk comes back. For nodes of 0.2.0, which do not send the cause, see 490. A rollback
that other commits have hidden before the client's next request still goes unnoticed.
