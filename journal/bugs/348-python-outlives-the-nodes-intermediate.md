# 348. A Python client went on using a node whose intermediate certificate had expired

Status: fixed
Found by: the tester of the clients and connectors

**How it showed.** It saved a commit 9 s after the expiry, when no new client could connect.

**Cause.** The fix of 310 looked only at the node's own certificate, since a chain may carry expired ones that nobody needs.

**Fix.** A connection also ends when any certificate of the presented chain expires that was still valid at its handshake. The next handshake shows whether the peer needs that one. To verify the chain against
the node's own authorities would not do: its callers may trust others.

**Test.** `a_node_ends_a_connection_once_its_own_intermediate_has_expired` gave up without the fix. The tester's script holds.

**Cost.** When a spare certificate expires, connections are made anew (see bug 364).
