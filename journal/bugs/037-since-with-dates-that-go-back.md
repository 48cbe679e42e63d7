# 37. `watch --since` skipped commits once dates had gone back

Status: partly fixed
Found by: the review of 5e87bd0

**How it showed.** After a failover between clocks 7 s apart, `watch --since` started after commits that were dated later.

**Cause.** Both searches by date, of the records and of the timeline, take dates to rise.

**Fix.** The search of the records goes to two minutes before the date, and reads on from there to the first commit dated after it.
`watch --addr` uses that search too (bug 203).

**Test.** `clocks::a_search_by_date_skips_no_commit_after_the_clock_went_back_a_little` fails without the fix.
`promise/since-with-dates-that-go-back` holds.

**What failed.** The first fix held dates still while the clock was behind. That hid the step from the timeline, and made `restore --at` late
(bug 247), so it was undone. An exact search over dates in any order must read every record of history, since nothing indexes them.

**Cost.** A search by date reads up to two minutes of records. Not measured.

Known issue: around a step back of over two minutes in the leader's clock, `watch --since` may skip commits. Resume by cursor.

Expected to fail: testing/sim/tests/store/clocks.rs::a_search_by_date_skips_no_commit_after_the_clock_went_back_an_hour
