# 437. After a crash, the Rust client could apply a failed commit behind a later one

Status: fixed
Found by: the tester of the clients and connectors, from reading

**How it showed.** A commit set one retention rule too many, and the next, under the caller's own identity, removed a rule. Their answers were lost, and the node started from a copy of its live directory. The first was sent again,
and got `seq` 3 behind the second's 2.

**Cause.** Commits of other names wait for the answer to one that may leave no trace. The client knew that of conditions, `add` and `skip_unchanged`, and not of a rule, or of an `append` after the highest number.

**Fix.** Those count too, if the commit has the client's own name. Under a caller's identity the store lists the number in its next record, since 137.

**Test.** `another_client_s_commit_waits_for_one_that_only_the_state_can_fail` saw the later commit saved first without the fix.

**Cost.** A commit with an identity waits for the answer to an earlier `append` that has none. Not measured.
