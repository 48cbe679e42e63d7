# 361. A live node was never replaced beside a slow voter

Status: fixed
Found by: the tester of the core, from reading

**How it showed.** In the simulation, one voter kept pace a second behind under load. The replacement of the other follower had not ended after 60 s.

**Cause.** That of 326: the old node was demoted only if both other voters were caught up.

**Fix.** During a replacement, a voter that keeps pace is enough, if it has made progress within the last heartbeat.

**Test.** `progress::a_live_node_is_replaced_beside_a_voter_that_keeps_pace_a_second_behind`: without the fix the swap never came. By hand, with the
load and the slow disk of 326, `replace` gave up after 20 s before the fix, and ended in 5 s after it.

**What failed.** Nothing was tried before this.

**Cost.** Commits wait for the slow voter until the new node is promoted, which follows at once. A drain still refuses, and says why.
