# 450. An expired spare in `ca.pem` cuts the calls of a side that does not list its own issuer

Status: fixed
Found by: the tester of the last fixes
Last fix tried by: the tester of the clients' and backups' fixes, who read it and reran its script

**How it showed.** The clients' certificates came from an authority that only the nodes listed. Once an unused intermediate in the clients' `ca.pem` had expired, each new
connection ended after a quarter of the time since, and a dump failed with "this side's certificate has expired". The fix for 447 caused it.

**Cause.** If a side's own chain does not pass its own `ca.pem`, `tls/trusted.rs` takes every expired intermediate there for a needed one.

**Fix.** A listed intermediate that has expired counts only if it issued one of the own chain, and no renewal of it is listed. A spare in the own file had
the same effect, and is no longer presented or counted: see 476.

**Test.** `a_spare_ends_no_later_connection_of_a_side_that_does_not_list_its_own_authority` failed without the fix. `stuck/spare-in-ca-cuts-later-calls` holds, and so do the scripts of
310, 416, 442 and 447.

**Cost.** None.
