# 1034. A deleted value stayed in a shared pack, however many backups followed

Status: fixed
Found by: the review of stated limits

**How it showed.** A value was deleted and compacted, with no purge. After 96 more backups and `prune --keep 1`, the destination still had it.

**Cause.** Small tables share a pack, which is kept while any of them is in use.

**Fix.** Every 96th backup does as the first after a purge: it uses no shared pack that has anything but live tables.

**Test.** `a_deleted_value_leaves_a_shared_pack_with_no_purge`.

**Cost.** That backup copies those packs' live chunks again, each under 2 MiB. Not measured.

**What is left.** The bound counts backups, so that no clock matters. An idle store makes none, and still needs the manual's `backup --full`.
