# 37. `watch --since` skipped commits once dates had gone back

Status: fixed
Found by: the review of 5e87bd0
Last fix tried by: the tester of the store's fixes, who reran its script

**How it showed.** After a failover between clocks 7 s apart, `watch --since` started after commits that were dated later.

**Cause.** Both searches by date, of the records and of the timeline, take dates to rise.

**Fix.** The feed's dates do rise. A batch that is made while the clock is behind an earlier commit's date keeps that date, in one more varint
after its order of operations, which earlier releases pass over. Its `time` is still the clock's, so the timeline sees the step as before.
The search is a plain binary one again, and starts after the last commit dated at or before T, which is now also before the first dated after it.
`watch --addr` uses that search too (bug 203).

**Test.** `dates::dates_wait_for_a_clock_that_went_back_a_little_also_through_a_restart` and `dates_wait_for_a_clock_that_is_far_behind` fail without the fix.
`promise/since-with-dates-that-go-back` holds, and so does the outside check of `--since` through failovers between clocks 14 s apart, which had failed.

**What failed.** The first fix held `time` itself still. That hid the step from the timeline, and made `restore --at` late (bug 247).
The second read two minutes of records for the first commit dated after T. That skipped nothing, but broke the stated rule, and caused bug 270.

**Cost.** Up to 8 bytes in a record while a clock is behind. An open searches history for its last record, which reads up to one segment's
headers. Neither was measured. A leader of an earlier release still lets dates go back.

## Where dates were given up

*Where dates go back, no start both follows the stated rule and skips nothing.* Let commit a come before commit b, with a dated after T and b
not. The rule starts after b, and so skips a. Both hold for every T only if dates never go back.

They cannot be kept from that for good. One commit under a clock that is a year ahead would give a year's commits its date, and `--since` would be
`too_old` for all that time. So dates over two minutes ahead are given up once the timeline has found them wrong. The search then ends at
a commit dated up to T whose successor is not, and there may be two of those.

The timeline knows where such a stretch ended, and the search first took hints from it. But an observer's timeline is old and thinned, and the answer was still a guess: a clock that was
an hour ahead and one that has fallen an hour behind leave the same records, and need opposite starts. Two tests asked for one each, so one had to fail.

**The last fix.** Each record names the last commit after which dates went back. The search walks that chain, and bisects each stretch. If the first commit dated after T follows the last one dated up to T,
that is the answer. Otherwise T is refused, with both cursors for `--from`. The refusal ends when the wrong dates leave history. The hints are deleted. A node used to answer any failure of this search from its timeline,
and now passes this one on.

Records of earlier releases name no such commit, so an observer reads those that history still has, once. Not timed: on a busy node that is gigabytes, for an hour after the upgrade.

**Test.** `dates_that_were_far_ahead_are_given_up_and_only_times_that_they_overlap_are_refused` compares every date with a linear search, for a new observer and an old one. It replaces two tests that accepted a guess, and an expected failure.
`wrong/since-guesses-where-dates-went-back` shows the fault on 0.3.0 and holds, also on records of 0.2.0.
