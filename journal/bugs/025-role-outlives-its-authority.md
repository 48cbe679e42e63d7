# 25. A connection kept its role after its authority was removed

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** A client went on committing 70 s after its authority had been taken out of `ca.pem`.

**Cause.** A chain was verified only in the handshake. The same held for the side that dials, so a node would go on replicating to a revoked peer.

**Fix.** Both ends wrap their stream in `Trusted`. As it is used, at most twice a second, it looks at the files, and verifies the peer's chain again
if they have changed or the chain has expired.

**Test.** `new_certificates_are_picked_up_and_broken_ones_are_not`, whose last line asserted the old behaviour, and
`a_client_leaves_a_node_whose_authority_it_has_dropped`. Without the check, both connections still worked after 60 s.
`secure/role-outlives-its-authority` exits 0.

**Cost.** A clock reading for each read and write with TLS, not measured. Connections no longer outlive an expired certificate, so a partition whose
certificates expire now stops at once, and not at its next restart.
