# 1852. A test of follower reads assumes that none is hedged

Status: fixed
Found by: CI

**How it showed.** `reads_spread_over_followers_only_on_request` failed once on a crowded machine: a follower had counted none of a burst's 1,000 reads. Stress on crowded cores did not repeat it.

**Cause.** The test was at fault, as far as can be shown. The reads of a late follower are hedged to the other, so a burst can end before the late one has seen any. Freezing its proxy gives that very failure each time.

**Fix.** The test now forces that case, in which the burst must end all the same. It then waits for a burst that both followers take part in, as its other steps wait for theirs.

**Test.** That test. The choice itself has tests with no clock, in the client's `spread.rs`.

**Cost.** None.
