# 14. A caller's clock that was ahead deleted today's messages through `seq_at`

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** With a clock a year ahead, "30 days ago" mapped to the head, and a range delete took messages that were 3 s
old.

**Cause.** The node had only the date, and believed it.

**Fix.** Both clients send the date's age by their own clock too, which an error of that clock does not change. The node answers
by the earlier of the two. A date with no age is bug 516.

**Test.** `clocks::a_date_from_a_clock_that_is_ahead_reaches_no_young_commit` uses the new call. With the age and the check of the date
taken out of that, it fails with `seq` 9 for 5. `lose/future-date-deletes-today` showed the fault on the old code, and holds. Script in CI: lose/future-date-deletes-today

**Cost.** A node of 0.2.0 still believes the date (bug 240). An earlier client whose
clock is ahead by less than the age that it asks for still cannot be told from one that means it.
