# 516. A date with no age hastened a deletion

Status: fixed
Found by: the review of 0.3.0, in what the manual admitted

**How it showed.** A gRPC caller whose clock is ten days ahead asks `SeqAt` for 30 days ago, and deletes keys of 20 days.

**Cause.** The fix of bug 14 refused only a date in the node's future. No node can tell this caller from one that means 20 days.

**Fix.** A date without `time_ago_micros` is invalid. A caller who wants it believed sends 0. Both clients have sent the age since 0.3.0. The start of a feed deletes nothing, so `from_history` needs none.

**Test.** `clocks::a_date_from_a_clock_that_is_ahead_reaches_no_young_commit` used to ask for an answer to a bare date, and now asks for the refusal and its override.

**Cost.** Clients of 0.2.0 and earlier, and callers of their own making, get an error from `SeqAt` until they send the age.
