# 311. After a restart, finding out about an `Unknown` Python commit applied it over a later one

Status: fixed
Found by: the tester of the clients and connectors

**How it showed.** A put ended as `Unknown`, the same client saved a later one, and the node restarted before or after that. The call that finds out
then got a receipt, and overwrote the later value.

**Cause.** Once the fence had moved, the fix of 4 dropped the earlier commit, though its caller held an identity that could still run. And the node
knew only in memory that an empty commit had shut it out.

**Fix.** Such a commit is shut out under each new fence, until a commit that was sent afterward has been saved. The store's next record lists the
number that the empty commit used, as it does for conflicts since 137.

**Test.** `test_finding_out_applies_no_commit_behind_a_later_one` tries four orders. Three failed without the client's part, and two without the
store's. `lose/finding-out-applies-an-unknown-commit` exits 0, also with `late`.

**What failed.** A memory in the client alone was weighed, and would not hold when another client finds out. The first form listed the number only once the
empty commit's answer was due, so a tester read that another client's change could pass for the proof.
`unchanged::a_stand_in_lasts_from_the_first_change_that_is_ordered_behind_it` failed on that form.

**Cost.** After a restart, finding out gives `Refused` more often, where it used to apply the commit. A record grows by one name after an empty commit
of Python's. The guarantee across a restart needs nodes of this release, and has the bounds of 137's listings. A commit with the caller's own identity
cannot be shut out, so its retry is a new attempt, as the manual now says.
