# 1106. A copy from before the upgrade saves lost commits

Status: fixed
Found by: the tester of the fixes of the store

**How it showed.** With no catalogue, a lone node's directory was copied under 0.4.0. The node was upgraded, grew, and was started on the copy. It gave an old value, and confirmed a commit that its partition lacks.

**Cause.** The seats of 0.4.0 name no directory, and the fixes of 912 and 1038 took that for the original.

**Fix.** Such a seat waits as a copy does. A new lone seat names its directory from its first write.

**Test.** `seat::tests::a_lone_seat_that_names_no_directory_may_be_a_copy`, and `lose/copy-from-before-the-upgrade-saves-lost-commits`.

**Not chosen.** The seat's `origin` misses a copy into the same directory, and file times miss `cp -r`.

**Cost.** A lone node of a cluster with no catalogue needs one `cluster confirm` after its upgrade.
