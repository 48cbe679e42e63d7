# 443. An idle `replace` never ended beside a voter whose syncs took over 3 s

Status: fixed
Found by: the tester of the latest fixes

**How it showed.** With no load, and one follower's syncs at 3.5 s, `replace` of the other follower failed after 40 s. The leader wrote the same members
again every 3 s.

**Cause.** The fix of 423 asked each staying voter for a write past what was committed 3 s before. That mark moved on before the slow voter had written
the trial entry.

**Fix.** The mark is set once, when the demotion first falls due.

**Test.** `progress::and_on_a_quiet_partition_however_slow_that_voter_is`: without the fix the replacement had not ended after 80 s. The reproduction holds.

**What failed.** The test at first passed without the fix, since the slow voter had written within the 3 s before.

**Cost.** Under load a replacement waits for one more commit.
