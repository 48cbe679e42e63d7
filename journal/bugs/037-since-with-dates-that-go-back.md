# 37. `watch --since` skipped commits once dates had gone back

Status: partly fixed
Found by: the review of 5e87bd0

**How it showed.** After a failover between clocks 7 s apart, `watch --since` started after commits that were dated later.

**Cause.** Both searches by date, of the records and of the timeline, take dates to rise.

**Fix.** They now do: a batch is never dated before the one ahead of it, unless the clock is over five minutes behind that date.

**Test.** `clocks::a_search_by_date_skips_no_commit_after_the_clock_went_back_a_little` fails without the fix.
`promise/since-with-dates-that-go-back` holds.

**What failed.** With no bound, one commit under a clock that is a year ahead would freeze all dates for a year. An exact search over dates in any
order must read every record of history, since nothing indexes them. Neither was built.

**Cost.** After a clock goes back, commits keep the last date until it has caught up. `restore --at` within that stretch is early by up to the step.

Known issue: around a step back of over five minutes in the leader's clock, `watch --since` may skip commits. Resume by cursor.

Expected to fail: testing/sim/tests/store/clocks.rs::a_search_by_date_skips_no_commit_after_the_clock_went_back_an_hour
