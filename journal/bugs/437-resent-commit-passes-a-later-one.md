# 437. After a crash, the Rust client could apply a failed commit behind a later one

Status: fixed
Found by: the tester of the clients and connectors, from reading

**How it showed.** A commit set one retention rule too many, and the next, under the caller's own identity, removed a rule. Their answers were lost, and the node started from a copy of its live directory. The first was sent again,
and got `seq` 3 behind the second's 2.

**Cause.** Commits of other names wait for the answer to one that may leave no trace. The client knew that of conditions, `add` and `skip_unchanged`, and not of a rule, or of an `append` after the highest number.

**Fix.** The store lists the number of a commit that failed and reads no key in the first record behind it, whatever its name. So the resend is refused as `superseded`.

**Test.** `unchanged::a_failed_rule_or_append_is_listed_by_the_first_change_that_is_ordered_behind_it` saw the repeat run without the fix.

**What failed.** The first fix had the client wait for these too. That made plain use 70 times slower, and was undone: see 446.

**Cost.** It needs nodes of this release. For the bounds of 137's listings, see 489.
