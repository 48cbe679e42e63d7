# 111. One node with an old map made both clients call sound commits invalid

Status: fixed
Found by: the tester of the clients

**How it showed.** After `add-partition`, they said "there is no partition 1" for seconds.

**Cause.** One node's map ended the search, and replaced a newer one.

**Fix.** Maps merge by each placement's version. A partition is denied only once every known address, and that node's peers, have been heard, and
never if the client has used it.

**Test.** `one_old_map_denies_no_partition_and_replaces_no_newer_one` and `test_one_old_map_denies_no_partition` failed without the fix.
`wrong/stale-map-denies-a-partition` exits 0, five times in a row.

**Cost.** `Partition.version`. A wrong number is reported after up to 2 s if a node is silent.
