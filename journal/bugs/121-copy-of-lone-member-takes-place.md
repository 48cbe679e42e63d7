# 121. A copy of a one-node partition took over its backups

Status: fixed
Found by: the tester of backups

**How it showed.** A `cp -a` with a commit of its own was accepted, and the original was then refused.

**Cause.** Any directory with the seat was admitted, which is sound only for replicas.

**Fix.** Within a generation and an epoch, a store that is no replica must be the same directory.

**Test.** `a_copy_of_a_partition_s_only_node_does_not_take_the_place`. Without the fix the backup is made.
`lose/copy-of-lone-member-takes-the-place` exits 0. An older test used a plain copy to stand for a peer, and now uses a replica.

**Cost.** A lone member whose directory is copied to a new disk needs `backup --take-over` once, as a node in no cluster does.
