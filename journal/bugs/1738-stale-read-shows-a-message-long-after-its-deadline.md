# 1738. A stale read showed a message long after its deadline

Status: fixed
Found by: the tester of the stated limits

**How it showed.** A standby behind a slow link gave a message from 3 to 9 s after its deadline. Bug 1671 had changed only the manual.

**Cause.** A copy sets its clock back to each late batch, and made up 0.5 s at most.

**Fix.** A stale read has two bounds on its leader's clock. The lower is the most that any news of this term implies. The upper is the last news plus the copy's staleness. A key that is due by the lower is left out, and its page is filled up. One between the two makes the read wait. No other key of the group is held up.

**Test.** `a_late_timer_holds_up_only_its_key_and_a_stale_read_leaves_that_out` has the leaving out. Only wrong/stale-read-shows-a-message-long-after-its-deadline has a lagging copy.

**Cost.** A look-up for each key found, while its group has a late timer. A scan waits rather than pass over more than 4,096 expired keys.
