# 471. A clone's uptime aged the commits that it fetched

Status: fixed
Found by: a reading of the fixed entries
Last fix tried by: the tester of the store's fixes, who ran it in part

**How it showed.** In the simulator, whose machines share a boot id as clones of one running machine do. One had run for 10 hours longer, with no time service. It fetched an image, and took new commits for that old.

**Cause.** The fix of bug 187 tells machines apart by their boot ids.

**Fix.** No pause counts from the reading in a peer's image, whatever its boot. The leader's ages make up for that, as between any two machines.

A directory that is copied, or a backup that is restored, from one such clone to another is bug 517.

**Test.** `fetching::the_uptime_of_a_clone_does_not_age_the_commits_that_it_fetches` in `crates/store/tests/image` fails without the fix.

**Cost.** None between real machines.
