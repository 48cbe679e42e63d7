# 253. `force-recover` points to a node that refuses

Status: fixed
Found by: the tester of the membership's fixes

**How it showed.** A member was down, and a replacement was half way through its replay when the other two were lost. Through the member the command
said to run it on the replacement, which refused.

**Cause.** Since the fix of 96, every node that answers is weighed, but one whose log does not yet name it cannot be forced.

**Fix.** Such a node can be forced. It adds its own seat, in place of the member at its address or in its zone, or else of the one that answers with
the least. It takes its zone from the map. A node that takes its seat now waits up to a second for its caller's map to name it.

**Test.** `replacements::a_recovery_goes_on_from_a_replacement_that_is_half_way_through_its_replay`: without the fix the request was refused. The
reproduction held 16 times in a row.

**What failed.** With the seat alone, the reproduction failed once in five: the command did not ask the replacement. From reading, that node had
fetched the map just before the leader wrote it in. `gossip::tests::a_node_takes_its_seat_with_a_map_that_names_it` forces that order, and fails without
the wait.

**Cost.** With no zones, the member that leaves may be another of the lost ones than the operator had named. `cluster status` shows which is left to
replace.
