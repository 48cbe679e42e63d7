# 299. `cluster restore` left out a partition whose leases were all damaged

Status: fixed
Found by: the tester of the backups' later fixes

**How it showed.** The other partitions' leases were from before it was added. The command exited 0 without it, though its backups
were whole.

**Cause.** Only leases said which partitions there are.

**Fix.** A place that no map names counts if its newest readable record is of this cluster. One with no readable record is an
error.

**Test.** `a_partition_that_no_whole_lease_names_is_restored_too`. Without the fix the dry run exits 0.

**Cost.** Its machines are not known, so that restore needs a topology.
