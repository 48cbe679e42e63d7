# 20. `cluster restore` left out a new partition

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** A partition that was added minutes before the loss had complete backups, and was not restored. The exit status
was 0.

**Cause.** The command read only the places that partition 0's saved map named, and that map is up to a beat old.

**Fix.** It lists the places under `--from`, and merges the maps of all.

**Test.** `a_partition_that_no_other_s_lease_names_is_restored_too`. With the binary of 5e87bd0 the plan lacks that partition.
`lose/cluster-restore-omits-new-partition` exits 0.

**Cost.** One more listing.
