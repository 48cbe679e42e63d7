# 288. A first backup from a replica that was rebuilt after a purge kept the value

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** The value stayed in a pack of an interrupted first backup, which every later one needed.

**Cause.** A rebuilt copy has no purge mark. The rule that allows for that needed a last record of this release and this epoch.

**Fix.** That rule holds whenever the place does not show that its last backup was of this very copy. With no record of its epoch,
a replica whose history no longer starts at 0 counts as purged.

**Test.** `a_replica_that_was_rebuilt_after_a_purge_uses_no_pack_of_an_interrupted_first_backup`, which fails without the fix. The
tester's script exits 0.

**Cost.** Such a replica's first backup of an epoch shares no logs or small tables with earlier ones, or with its own interrupted
tries.
