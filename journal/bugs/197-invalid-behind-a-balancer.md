# 197. Behind a load balancer, Python called a sound commit invalid

Status: fixed
Found by: the tester of the clients

**How it showed.** After a handover the balancer's address led to another partition's node, whose refusal was final.

**Cause.** `Locate` had been right, and a later call on a new connection reached another node. Once feeds had connections of their own, Rust's could
meet the same.

**Fix.** If a member was reached by an address that is not its own, a mismatch of the header only ends the route. The search then finds the members,
or says that the store is gone.

**Test.** `test_a_balancer_that_moves_to_another_partition_is_passed_over` and `a_balancer_that_gives_a_feed_to_another_partition_is_passed_over`
failed without the fix. The finder's script exits 0.

**What failed.** The first Python test passed without the fix: with no partition named, the client had learned the members before it chose a route.

**Cost.** None known; not measured.
