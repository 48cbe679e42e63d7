# 1978. After one slow spell, a client whose commits take over 250 ms refuses most of them for good

Status: fixed
Found by: the tester of the clients

**Trigger.** A steady 100 commits a second, each of which takes 300 ms: the node is on another continent, or its syncs take 100 ms. The link is slow for 3 s, and then as before.

**How it showed.** 3 of 3 with the distance: 30 to 40 s later, 84 to 87% are still refused as `overloaded`. With `--fsync-delay` of 100 and 300 ms and no distance, 89% and 96% (one run each). A new client beside it saves all. The control holds, and so does a round trip of 100 ms. 0.6.0 has it too (87%).

**Cause.** By reading, `crates/client/src/lane/overload.rs`. The limit is what was answered in one `PERIOD` of 250 ms. With a limit L and a latency T that is L * 250 ms / T, so for T over 250 ms it can never grow, and rests at `least_limit`, which was measured in the spell. Steady traffic never leaves the lane empty, so `spare` is 0, and each refusal counts as growth again.

**Fix.** If a lane is within its limit for 2 s, and still waits over a period, the least of those waits is not its own doing. To wait until it had sunk to its least limit was tried first, and took over 20 s at 900 ms. It may then hold one and a half times that long's answers, so its limit can grow. A least wait from before the overload was turned down, since a failover or a disk may have raised it for good. One that is measured all the time would feed on the lane's own queue.

**Test.** `an_overload_ends_though_every_answer_takes_over_a_period` and `a_far_node_that_stays_overloaded_is_kept_busy_and_its_waits_stay_short`.

**Cost.** Where other clients' overload keeps waits above a period, they can grow by half, once.
