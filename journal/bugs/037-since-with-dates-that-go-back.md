# 37. `watch --since` skipped commits once dates had gone back

Status: partly fixed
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

## The limit that remains

*Where dates go back, no start both follows the stated rule and skips nothing.* Let commit a come before commit b, with a dated after T and b
not. The rule starts after b, and so skips a. Both hold for every T only if dates never go back.

They cannot be kept from that for good. One commit under a clock that is a year ahead would give a year's commits its date, and `--since` would be
`too_old` for all that time. So dates over two minutes ahead are given up once the timeline has found them wrong. The search then ends at
a commit dated up to T whose successor is not, and there may be two of those.

The timeline knows where such a stretch ended. So if it says that a later commit was reached by T, and that commit's record agrees, the search goes on from there.
`a_search_starts_after_the_last_commit_dated_by_then_also_where_dates_were_given_up` was an expected failure, and now passes. But an observer has the timeline of the manifest at which it met the node's
run, and that is thinned with age. Reading the newest manifest for each search was not tried: it would mend only the first, and an early start gives more commits and skips none.

Known issue: after a leader's clock was over two minutes ahead and was set right, `watch --since` may start before that stretch, and so give more commits than asked, or after it, and skip its wrongly dated ones. It may also skip commits that a leader of an earlier release dated back. Resume by cursor.

Expected to fail: testing/sim/tests/store/dates.rs::also_for_an_observer_that_is_older_than_those_dates

Expected to fail: testing/sim/tests/store/dates.rs::a_search_by_date_skips_no_commit_after_the_clock_went_back_an_hour
