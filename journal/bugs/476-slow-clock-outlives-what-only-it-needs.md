# 476. A Python client outlived an intermediate that the node did without

Status: fixed
Found by: a reading of the fixed entries
Last fix tried by: the tester of the clients' and backups' fixes, who read it and reran its script

**How it showed.** The node trusted its issuer as a root, and the client needed a cross-certificate for it. With the node's clock a minute ahead, the client
saved a commit 3 s after that had expired by its own clock. So it did if only its own `ca.pem` listed it.

**Cause.** Python's gRPC looks only in a handshake, and since the fix of 401 the node took that certificate for a spare.

**Fix.** Nodes and the Rust client no longer present an intermediate that has expired, so no peer can go by it. Python watches the dates of those that it
lists, and dials again when one passes.

**Test.** `an_intermediate_that_has_expired_is_not_presented` and `test_a_connection_ends_with_one_that_only_the_client_knows` failed without the fix. So did
`secure/slow-clock-outlives-what-only-it-needs`, in both forms.

**Cost.** A peer that needs such an intermediate reports an unknown issuer, and no longer an expiry. The side that has it logs why. Another gRPC client that
lists an intermediate itself must watch its date itself, as the manual says.
