# 1993. A client calls a moved group's commits invalid while its seed is cut off. New in 0.7.0

Status: fixed
Found by: the tester of the clients

**Trigger.** The client's one address is a lone node that is cut off from the other nodes, but not from the client. Meanwhile a partition is added, and a group of a third partition moves there. The client reaches the group's old and new partitions all along.

**How it showed.** 3 of 3. For all of the 40 s watched, 199 of 199 commits fail at once with `Invalid('there is no partition 3: the highest that ... knows of is 2')`, which tells the caller to correct its request. The mirror ends with the same error. The control holds, and so did a seed that was only down or paused during the addition (one run each).
**The client of 0.6.0 holds,** 4 of 4 on its own nodes and once on the new ones. The new client fails on nodes of 0.6.0 too.

**Cause.** By reading. `Search::plan_entrance` in `crates/client/src/search.rs` takes only `fleet.given()` once any node serves. So the seed's old map alone settles `doubt`, and the nodes that the client is using are never asked. 0.6.0 asked all entrances, with `known.recent()`. Each failed search also fetches the seed's map and renews `map_asked`, which probably keeps `keep_map` from taking the right one from the followed partition.

**Fix.** Before a search says that a partition does not exist, it asks up to three others that the client has heard from. If all of those have old maps too, the answer is still *invalid*.

**Test.** `a_seeds_old_map_does_not_settle_that_a_partition_does_not_exist`.

**Cost.** A wrong number costs up to three more calls, and waits for a silent one of them.
