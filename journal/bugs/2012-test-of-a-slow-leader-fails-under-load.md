# 2012. The test of a slow leader failed on a crowded machine

Status: fixed
Found by: CI

**How it showed.** At a load of about 200, `a_slow_leader_does_not_make_its_clients_poll_the_others` counted 2,394 bytes to a follower, a little over its limit.

**Cause.** By reading, its silences were 300 ms and whatever the machine added. A client rightly searches again at each that is much longer than the last, and the limit had no room for that.

**Fix.** The test now runs on the client's model, with a paused clock, and counts the questions to both followers.

**Test.** That one.

**Cost.** It no longer uses real nodes.
