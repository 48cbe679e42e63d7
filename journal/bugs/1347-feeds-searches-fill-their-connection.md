# 1347. Thousands of feeds each searched for the new leader, and kept each other from finding it

Status: fixed
Found by: the benchmark of 1346

**How it showed.** With 1346 fixed, 10,000 feeds still gave nothing for up to six seconds after a leader's death, and opening them took 20 s.

**Cause.** Each request of each feed began with a search of its own. All asked every node on one connection, which allows a few dozen calls once a node has a crowd, and nodes hold those calls.

**Fix.** Feeds that want the same node within 250 ms share one search.

**Test.** `feeds_that_need_a_leader_together_search_together`.

**Cost.** A task for each such search.
