# 930. Confirm lets an old disk lead in its epoch

Status: open
Found by: the tester of stated limits

**Promise:** P71, P34, P158.

**Trigger:** with no catalogue, a sole voter starts on an old copy of its disk, and gets the `cluster confirm` that it asks for at every start.

**Seen:** 3 of 3. Two confirmed commits have seq 2. A feed resumes from its cursor with exit 0, and skips a new commit.

**Control:** holds on the node's own disk.

**Cause:** the confirmed election (crates/replication/src/election) keeps the epoch, and a cursor names only the store and epoch.

**The finder's proposal:** a confirmation starts a new epoch, as a forced recovery does. Fix K6 first, so that true members keep their commits. Clients must then restart after each confirmation. The loss itself rests on the operator's word.

**Elsewhere:** 32 is the same for a lone node.

Expected to fail: wrong/confirm-lets-an-old-disk-lead-in-its-epoch
