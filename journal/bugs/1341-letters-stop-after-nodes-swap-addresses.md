# 1341. Letters and moves stopped for good after two nodes swapped addresses

Status: fixed
Found by: a tester who did not write the code

**How it showed.** A leader dialled a name while that still gave another node's address. No letter reached that partition again, though the pool was healthy.

**Cause.** A node kept one channel for each name. The wrong node refused each call and the connection stayed sound, so the name was never looked up again. It is bug 152, in the nodes' own calls.

**Fix.** A node [says its name and cluster](../network/connections.md) on each new connection, before any call. A connection is also left once its name no longer gives its address.

**Test.** `a_name_that_leads_to_another_node_is_refused_until_it_is_right` and the others in `server/src/peers/tests.rs`. `stuck/letters-stop-after-nodes-swap-addresses` exits 0.

**Cost.** One round trip for each new connection, but for replication's, whose hello already names the node.
