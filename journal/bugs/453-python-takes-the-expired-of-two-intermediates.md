# 453. Python stops when an intermediate expires that `ca.pem` lists before its renewal

Status: fixed
Found by: the tester of the last fixes
Last fix tried by: the tester of the clients' and backups' fixes, who read it and reran its script

**How it showed.** An intermediate was renewed with the same name and key, and the new one was appended to `ca.pem`. At the old one's expiry every Python client failed with
"certificate has expired". Nodes and the Rust client went on. With 0.2.0 only new connections failed; since the fix for 447 open ones end too.

**Cause.** Inferred from the effect of the order: Python hands the whole file to gRPC, whose TLS library takes the first issuer of a name, whatever its date.

**Fix.** gRPC is given only the authorities that are in date, and the client dials again when those change. If none is, it gets them all, since it would take
the system's in place of none.

**Test.** `test_one_that_has_expired_does_not_hide_its_renewal` failed without the fix. `stuck/python-takes-the-expired-of-two-intermediates` holds.

**What failed.** The first form went by each certificate's own dates. gRPC then took a listed intermediate under an expired one for a root, and accepted a node that
it had refused before. So those below are left out too, which the second case of `test_a_connection_ends_with_one_that_only_the_client_knows` checks.

**Cost.** A Python client's connections are made anew once when any authority in its `ca.pem` expires.
