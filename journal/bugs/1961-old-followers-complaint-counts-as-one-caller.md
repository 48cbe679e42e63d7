# 1961. A complaint through a follower of 0.6.0 counted as one caller

Status: fixed
Found by: the tester of the network path, by reading, before any release had it

**How it would show.** During an upgrade, a leader that all but one of its callers had lost would keep its place.

**Cause.** A leader weighs the callers that complain against those that commit. A follower of 0.6.0 sends no count, which was read as one.

**Fix.** A missing count is unknown, and the leader then goes by its commits alone, as 0.6.0 does.

**Test.** `callers_that_nobody_has_counted_are_not_taken_for_one`, and `what_is_encoded_last_may_be_missing`. It was not run beside real nodes of 0.6.0.

**Cost.** Until the followers are upgraded, a few lossy callers can move a leader, as in 0.6.0.
