# 245. An upgrade from 0.1.0 under load ends the commits in flight as *unknown*

Status: partly fixed
Found by: the tester of the store's later fixes

**How it showed.** 773 to 2,267 commits that 0.1.0 had saved and not answered ended as `unknown`. Nothing was lost or applied
twice.

**Cause.** The fix of bug 13: with no digest, a retry cannot be told from another commit.

**Fix.** The project's clients never give one of their own numbers to a second commit. So an identity of their form (24 hex digits, after `py-` in Python), whose
`since` lies before the saved commit, gets its receipt again. A `since` alone would not do, since a caller may send any old one.

**Test.** `ledger::tests::what_format_1_saved_is_confirmed_only_to_a_client_that_cannot_have_reused_its_number` fails with the fix taken out. `promise/upgrade-leaves-commits-unknown` had 2,127
errors in 100,000 adds just before the fix, and none with it. `lose/upgraded-identity-drops-commit` still holds.

**What failed.** A caller's own identity stays *unknown*, so the upgrade tests, which use such identities, still require that. 0.1.0 stored what a commit did, and
not what it asked for, and only for as long as its history lasts. Take a counter at 7 after `add 2`, and another at 7 after `add 3`. Once the earlier values have
been merged away the two stores hold the same, and `add 2` under that identity is a retry in one and another commit in the other. Conditions leave no trace at all.
A comparison with history could confirm commits of plain puts for an hour after the upgrade. It was not built.

**Taken out again.** A caller whose name has that form, and who reused a number, got another commit's receipt. That is the guess of 545, so it went with the others, and so did the test above.
Every such retry is now *unknown*, which is never wrong. It concerns only commits in flight while a node of 0.1.0 stops.
`under_load_such_a_retry_is_unknown_and_never_runs` requires that. So does `promise/upgrade-leaves-commits-unknown`, on real nodes of 0.1.0: 100,000 adds applied once each, and 3,405 were *unknown* with their `seq`.

**Weighed again, on paper.** A node could now know a client of 0.1.0 by the `born` that it lacks. That says who sends, and not whether the identity is the client's or its caller's, so it is the same guess. Nothing was built.

**Built, and taken out.** A retry of plain puts got its receipt if each key still had that value, at the saved commit's `seq`. On a store that 0.1.0 wrote, the true retry got its receipt.
So did another commit under that number, which had only one of the puts and a condition that was false. A retry whose key had been written since stayed *unknown*. History would find a missing put, but no condition.

Known issue: the retry of a commit that 0.1.0 saved is answered *unknown*, with a message that names its `seq`. Pause writers while a partition upgrades from 0.1.0.

Expected to fail: crates/backup/tests/format/main.rs::the_retry_of_a_commit_that_format_1_saved_gets_its_receipt
