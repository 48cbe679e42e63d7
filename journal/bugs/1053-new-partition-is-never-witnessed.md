# 1053. A new partition is never witnessed

Status: fixed
Found by: the checks before a landing

**How it showed.** After an interrupted `init`, a partition refused commits though partition 0 ran and knew of it. The script of bug 324 failed once for it.

**Cause.** By reading: the fix of bug 914 looked for a partition's witnesses in the news, and an announcement has only its own placement. Once both maps were equal, no exchange brought the news again.

**Fix.** A node vouches by its whole map, after it has written the news.

**Test.** `a_witness_vouches_for_a_partition_that_announces_only_itself`.

**Cost.** A second write of the map for each new partition.
