# 310. A Python client went on using a node whose certificate had expired

Status: fixed
Found by: the tester of the clients and connectors

**How it showed.** It saved a commit 9 s after the expiry, when no new client could connect.

**Cause.** The fix of 25 checks the other side's certificate, and Python's gRPC does that only in the handshake.

**Fix.** A node, or a Rust client, also ends a connection once the certificate that it presented there has expired.

**Test.** `a_node_ends_a_connection_once_its_own_certificate_has_expired` gave up without the fix. `secure/python-outlives-the-nodes-certificate`
exits 0.

**Cost.** A connection that is older than a renewal is made anew once, when the old certificate expires.
