# 1344. With a follower down, slow name lookups ended a partition's lease

Status: fixed
Found by: a tester who did not write the code

**How it showed.** Each lookup took 3 s. Commits stopped 70 s after a follower did, and `cluster status` called every node down.

**Cause.** Each call to the catalogue dialled anew, and its limit of 2 s covered the lookup. It is bug 140 again. Gossip, the command line and a new client had the same flaw.

**Fix.** No limit covers a name's first lookup. After that, a lookup that fails or takes over 250 ms is passed over for the last answer. Nodes, clients and the command line share that code.

**Test.** `the_first_lookup_is_no_part_of_a_limit` and `a_name_server_that_hangs_or_fails_stops_no_node_that_was_found`. `stuck/slow-name-lookups-end-a-partitions-lease` exits 0.

**Cost.** Removing a name no longer cuts a running node off from those that have found it. A node that starts waits for its first lookups, for up to a minute.
