# 247. `restore --at` included a later commit that was made while the clock was a little behind

Status: fixed
Found by: the tester of the store's later fixes

**How it showed.** A restore to 6 s before a mistake had the mistake in it, with exit 0.

**Cause.** The first fix of bug 37 gave such a batch its predecessor's date, so the timeline never saw that the clock had gone back.

**Fix.** That is undone: a batch has its clock's date again. Bug 37 is now fixed in the search.

**Test.** `clocks::a_commit_under_a_clock_that_is_briefly_behind_does_not_count_as_made_earlier` fails with dates held still.

**Cost.** None.
