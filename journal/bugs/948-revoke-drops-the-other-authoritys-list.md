# 948. Revoke drops the other authoritys list

Status: fixed
Found by: the tester of public reports

**Promise:** P287.

**Trigger:** during a change of authority, `crl.pem` has one list for each, as the manual allows. The operator then runs `certs --revoke` in that folder. It is rare, but likeliest after a leak.

**Seen:** the command drops the other authority's list. The running node takes the new file, and a certificate that it had refused saves a commit. 3 of 3 runs.

**Control:** with no second revocation it stays refused.

**Cause:** `Authority::revoke` in `crates/server/src/certs.rs` reads only `first_block` of the file, and replaces the whole file with one list. By reading, it does not check that block's issuer either: if the other authority's list comes first, its own earlier revocations go too.

**The finder's proposal:** read every block, extend the one that this authority signed, and keep the others.

**Elsewhere:** a node could warn when a reload loses the list of an authority that is still in `ca.pem` (`crates/wire/src/tls/revoked.rs`).

**Fix.** `revoke` extends the list that its own key signed, and keeps the others. It refuses a list of its name that another key signed.

**Test.** `a_revocation_keeps_every_other_entry_and_list` fails without the fix.

**Cost.** Not measured. It is on neither the commit nor the read path.
