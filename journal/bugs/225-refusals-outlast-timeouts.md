# 225. After a spell of timeouts, a healthy node refused changes for as long again

Status: fixed
Found by: the tester of the store's fixes

**How it showed.** After 72 s of slow syncs, a put of one byte was refused for 61 s. The fix of bug 65 caused it, and no release
had it.

**Cause.** The gaps between loans doubled without a limit, and only a loan could return a root.

**Fix.** Where the disk has room, a loan waits only for its price at 16 kB a second, and at least a second. That wait grows with
the fourth power of what such early loans have added, so the stranded bytes still grow ever more slowly.

**Test.** `unreturned::commits_that_nobody_waits_for_stay_within_the_budget_and_a_caller_who_waits_gets_through` now requires a
small put to pass within two tries, and failed without the fix. The tester's script holds.

**What failed.** Counting all loans in that power left the tester's script at 13 s, since its large ones tripled the sum.

**Cost.** A caller who sends only large commits still waits longer: about two minutes for each MiB, and never longer than the
spell.

**Replaced.** [A checkpoint now passes a root that was not returned](../commits/unreturned.md), so no commit is refused or let through on that account any more.
The test is now `unreturned::commits_that_nobody_waits_for_are_all_saved_and_take_no_more_memory_than_others`.
