# 219. The clients took the only node of a 0.2.0 partition for a stranger

Status: fixed
Found by: the tester of the clients' fixes

**How it showed.** With `replicas = 1` and a node not yet upgraded, every request failed. The first fix of 101 caused it.

**Cause.** With no nonce, a node was known by the store that the client had used, or by another of our nodes in its map. Before the first request
there was neither.

**Fix.** The store is noted whenever a node of ours serves it. A node that cannot be told apart because it has no store open counts as down, and is no
proof that the store was replaced.

**Test.** `the_only_node_of_an_older_release_is_no_stranger` and its Python twin failed without the fix. The finder's script exits 0.

**Cost.** None known.
