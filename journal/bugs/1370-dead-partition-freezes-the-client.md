# 1370. One dead partition freezes a client's requests to healthy ones

Status: fixed
Found by: the stress test of 0.5.0

**Promise.** Another partition's outage holds up no healthy group's clients.

**Seen.** With 8,000 requests a second to a dead partition, the same client's requests to a healthy one waited up to 17 s.

**Cause.** Each read that came back from a retired way made the router offer all waiting requests again, under its lock. That is quadratic.

**Fix.** [A queue for each range](../network/waiting-requests.md), with a bound of its own.

**Test.** `a_dead_ranges_requests_are_not_handled_again_while_others_go_on` counts the work, and `every_request_leaves_in_order_and_none_is_left_waiting` checks the order from 500 seeds.
Both need the new structure, so neither ran on the old one. `testing/stress/dead_partition.py` failed before the fix, 3 of 3, and holds, 3 of 3.

**Cost.** A waiting request is in three or four indexes. One that has a way is in none.
