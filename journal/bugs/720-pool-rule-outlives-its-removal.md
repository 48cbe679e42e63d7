# 720. A rule of the pool outlives its removal

Status: fixed
Found by: a tester who did not write the code

**How it shows.** A follower takes no new connection while a partition is added, and then comes to lead. `retention remove --groups` succeeds, and the list is empty.
Keys in the new partition go on expiring. A pause or a restart of the follower did not show it.

**Cause.** `Pool::retain` went by its own node's map, which lacked the new partition.

**Fix.** It also reads the catalogue's listings, and waits until its node has heard of each partition there.

Test: lose/pool-rule-outlives-its-removal
