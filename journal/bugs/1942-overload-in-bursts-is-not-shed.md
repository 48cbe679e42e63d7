# 1942. An overload that came in bursts was not shed until the queue was full

Status: fixed
Found by: a developer, in the model that tests `lane/overload.rs`, while writing the test of [1767](1767-client-sheds-for-ever-after-a-slow-spell.md)

**How it showed.** Twice a second, a burst of twice what the node answers in that time. Nothing was refused in 30 s, and waits grew to 15 s. It was not run on a real node.

**Cause.** The backlog is judged every 250 ms. Each burst counted as one period of growth, and the ebb after it as one or more of relief, so they cancelled out.

**Fix.** A burst takes back the relief since the one before, if that was within two seconds, the lane has not been empty, and the backlog is clearly higher. So it takes eight such bursts, or four of reads, as it takes eight periods of steady growth. Counting the periods between as growth would be quicker, but two chance peaks could then shed a caller with a fixed number in flight.

**Test.** `an_overload_that_comes_in_bursts_is_shed_and_bursts_that_only_fill_the_node_are_not`.

**Limit.** Waits are bounded, but not short. With bursts a second apart they reach 13 s in the model, since shedding ends whenever it leaves the node idle.
