# 447. A Python client outlived a node's intermediate that only `ca.pem` listed

Status: fixed
Found by: the tester of the clients and TLS

**How it showed.** After the expiry a new client was turned away, and a connected one still committed.

**Cause.** A node ended its connections by the dates of the chain that it presented, as in 348, and by no others.

**Fix.** The intermediates in `ca.pem` count too.

**Test.** `a_node_ends_a_connection_once_an_intermediate_that_it_only_lists_has_expired` gave up without the fix. `secure/python-outlives-a-listed-intermediate` holds.

**Cost.** When any listed intermediate expires, all open connections end once, also if none needs it.
