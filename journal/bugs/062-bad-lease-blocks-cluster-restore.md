# 62. One damaged lease blocked `cluster restore`

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** With one wrong bit in partition 0's lease, the command said that there was no map.

**Cause.** It read only that place's newest lease.

**Fix.** It takes the map from the newest whole lease of every place.

**Test.** `damaged_leases_of_one_partition_do_not_block_a_restore`. With the binary of 5e87bd0 the command fails.
`stuck/bad-lease-blocks-cluster-restore` exits 0.

**Cost.** None.
