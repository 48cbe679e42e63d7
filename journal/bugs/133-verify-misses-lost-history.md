# 133. `verify` passed a store that had lost a segment of its history

Status: fixed
Found by: the tester of observers

**How it showed.** With a segment missing from the middle, `verify` exited 0. With two segments that ended early, it named one.

**Cause.** Any gap passed for the start of history, since pins, installs and crashes all left sound ones. The check of joins stopped at its first fault.

**Fix.** A crash now leaves no gap: each expiry is durable before the next. A gap for a pin or an install is marked first, by an empty
`commits/N.gap`. `verify` names any other gap, unless an older manifest is there, which is how a pin shows in stores of earlier releases.
An open logs the loss before it removes the segments that no feed can reach. All faulty joins are reported.

**Test.** In the simulator's `observer` suite, `audit::a_segment_that_is_lost_from_the_middle_of_history_is_named` and
`audit::each_segment_that_ends_early_is_named` fail without the fix, and `audit::a_gap_that_a_pin_has_left_is_not_damage_at_any_moment`
checks the other side. `wrong/verify-misses-damaged-history` holds.

**Cost.** One sync of a directory for each segment that expires. Until this release has opened it, a store that an earlier one left with an
unmarked gap and no pin is reported as damaged.
