# 144. A learner that kept pace half a second behind never voted again

Status: fixed
Found by: a tester who followed other testers' leads

**How it showed.** The death of one more node then stopped the partition.

**Cause.** Promotion asked for what had been committed 100 to 200 ms before.

**Fix.** It asks for what was committed 3 s before. Drains and handovers still ask for the stricter measure, and repairs do at first (326).

**Test.** `progress::a_learner_that_keeps_pace_a_second_behind_votes_again`: without the fix it was never promoted. The reproduction holds.

**What failed.** Nothing was tried before this.

**Cost.** None with two other voters. A sole voter's commits wait for a slow second voter sooner than they did.
