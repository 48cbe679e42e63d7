# 482. A purge exited 0 while a table that a failed flush had left still had the value

Status: fixed
Found by: the tester of the operator's tools
Last fix tried by: the tester of the last fixes, who ran it

**How it showed.** A disk gave errors for a moment, so that a table's sync failed and so did its removal. Every later purge of that run exited 0, and the table kept values that were deleted since. 0.2.0 has it too.

**Cause.** A table that could not be removed was left to the next open, and nothing in the run knew of it.

**Fix.** It goes to the queue of dead files, which is tried until it is empty. A purge empties that queue, or fails. The other files that failed work can leave were read: pages, manifests and cut logs are already tracked, and the next checkpoint overwrites its draft.

**Test.** `erasure::a_table_that_a_failed_flush_could_not_remove_fails_a_purge_until_it_is_gone` in the simulator's `store` suite fails without the fix. `wrong/purge-misses-an-unfinished-table` holds.

**Cost.** None.
