# 947. Revocations at once are lost

Status: fixed
Found by: the tester of public reports

**Promise:** P287.

**Trigger:** several `certs --revoke` commands run at once in one folder, as under `xargs -P`, or a deployment tool's task for each host. It needs automation, and the built-in authority.

**Seen:** 24 revocations, four at a time, all exited with 0. A node with the resulting list then saved commits from 4, 1 and 3 of those certificates. 3 of 3 runs. It is a race, which the script does not force.

**Control:** run in turn, all 24 are refused.

**Cause:** `Authority::revoke` in `crates/server/src/certs.rs` reads `crl.pem`, adds to it and replaces it, with no lock. `save` also gives all writers one draft name.

**The finder's proposal:** lock the folder from `Authority::open` until the command ends.

**Elsewhere:** by reading, two first runs can each make an authority, and two renewals can pair one's key with the other's certificate. `save` syncs neither file nor folder, so a power loss can undo a revocation.

**Fix.** `Authority` locks its folder while it lives. `save` syncs the file and the folder.

**Test.** `an_open_authority_keeps_others_out_of_its_folder` fails without the fix. No test covers the syncs.

**Cost.** Not measured. It is on neither the commit nor the read path.
