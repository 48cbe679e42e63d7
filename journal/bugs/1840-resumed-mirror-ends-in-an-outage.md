# 1840. A resumed `mirror` ended with an error in an outage

Status: fixed
Found by: the tester of the clients

**How it showed.** One of two partitions was down, and the other quiet. A mirror that was resumed then raised `Unavailable` after one timeout.

**Cause.** A mirror waits only once it knows that its addresses are right, and it took only an event for proof.

**Fix.** Any node's answer to its client is proof.

**Test.** `test_a_resumed_mirror_waits_through_an_outage_that_it_starts_in`, and promise/resumed-mirror-ends-in-an-outage.

**Cost.** None.
