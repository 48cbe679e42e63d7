# 963. One group's rule stops other groups' expiry

Status: fixed
Found by: the tester of retention

**How it showed.** One group set the same rule in each commit. 25 s into rules of 2 s, a third of 40 other groups still had their keys.

**Cause.** Each expiry required that no rule of its whole copy had changed. One conflict dropped the expirer, and the next began at the first copy and failed at the same place.

**Fix.** An expiry depends on its own rule's value. A failure begins only that rule anew, and an error only that copy. Every copy has a turn in each slice.

**Test.** `a_rule_that_is_set_all_the_time_holds_up_no_commit_and_no_search`.

**Cost.** Up to 128 expiries are under way at once, where one was. Not measured.
