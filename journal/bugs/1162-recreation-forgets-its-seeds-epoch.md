# 1162. A recreation forgets the epoch that its seed came in

Status: fixed
Found by: a reading of what the fix of 315 had left

**How it showed.** A restored store had taken its place over, and seeded a recreation that failed once. After the rerun its backups were refused, against P234.
And a recreated lone node's own directory was taken for a copy after a crash.

**Cause.** A partition's origin names the epoch that its seed came in. Once the new epoch was drawn, nothing kept the old one.

**Fix.** The file `seeded` keeps it, and is written first. A rerun uses it if the store, its `seq` and its label's generation are the same.

**Test.** `a_recreation_that_fails_once_still_inherits_its_seed_s_place` and `the_own_directory_of_a_recreated_node_that_crashed_is_no_copy`.

**Cost.** One small write in a recreation. A `--take-over` between the failure and the rerun must be given again after it.
