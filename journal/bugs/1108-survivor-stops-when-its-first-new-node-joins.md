# 1108. A survivor stops when its first new node joins

Status: fixed
Found by: the tester of the fixes of recoveries

**How it showed.** A node was forced on, and a lost one was replaced at once. When the new node had fetched its image, the survivor stopped as an old disk. A second recovery then went on from the new node, and dropped a saved commit. The fix of 1035 brought this in.

**Cause.** An image ends at the last commit, before the recovery's entry, and yet has the new epoch. So it showed three voters in the survivor's epoch.

**Fix.** A hello gives its count of voters with the epoch that the same membership records. Counts are compared only if those agree.

**Test.** `old_logs::a_survivor_is_not_taken_for_an_old_disk_beside_its_own_image`, and `stuck/survivor-stops-when-its-first-new-node-joins`.

**Wrong guess.** That a store gets an epoch only with its entry.

**Cost.** A few bytes in a hello.
