# 941. Revoked intermediate in the bundle passes

Status: fixed
Found by: the tester of public reports

**Promise:** P287.

**Trigger:** `ca.pem` lists an intermediate beside its root, a common bundle that the manual describes. The root's list then revokes that intermediate.

**Seen:** the node gives no warning about the list. Six seconds later a certificate under that intermediate still connects and saves commits. 3 of 3 runs.

**Control:** with the root alone in `ca.pem`, it is refused.

**Cause:** `parse` in `crates/wire/src/tls/set.rs` takes the certificates of `ca.pem` as trust anchors, and anchors are not checked for revocation. Bug 416 was the same mistake for dates.

**The finder's proposal:** leave out of the anchors any listed certificate that its issuer's list revokes, and those beneath it.

**Elsewhere:** clients use the same code to check nodes.

**Fix.** A listed intermediate that its issuer's list names is no trust anchor, nor is any beneath it. A side whose own issuer is revoked still takes the list.

**Test.** Its script, which CI runs.

**Cost.** Not measured. It is on neither the commit nor the read path.
