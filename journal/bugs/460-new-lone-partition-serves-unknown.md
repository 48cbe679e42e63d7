# 460. A new lone partition saved commits before any other node knew of it

Status: fixed
Found by: a reading of the fixed entries
Last fix tried by: the tester of replication's fixes, who ran it

**How it showed.** Partition 0 was down and the command had gone when a lone node founded partition 1. That node saved a commit. Had it then lost its
volume, a rerun of `init` would have found only the plan, as in 324.

**Cause.** The fix of 324 told partition 0's nodes, and did not wait for them.

**Fix.** A new lone partition opens its store only once a node of partition 0 has given its placement back to it.

**Test.** `fleet::reruns::a_lone_partition_saves_nothing_that_a_later_init_could_not_know_of`: without the fix it saved one.

**What failed.** Nothing was tried. A partition of three does not wait: to leave no trace it must lose three disks, which is beyond what is assumed. Nor can
partition 0, which is created while every other node is blank. The manual says both.

**Cost.** Two calls before a new lone partition serves. It waits while all of partition 0 is down, and says so.
