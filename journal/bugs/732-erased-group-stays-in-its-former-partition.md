# 732. An erased group stays in its former partition

Status: fixed
Found by: a tester who did not write the code

**How it showed.** A group moved, its old copy was dropped, and it was erased. Ten histories later its value was still in a shard's log at the source.

**Cause.** A drop was only a range delete, and `erase` compacts only the owner's shards.

**Fix.** A drop or a cancel also saves a record. The leader has every replica compact those shards, and only then removes it.
To have `erase` visit former partitions would miss a copy that is dropped later.

**Test.** `a_dropped_copy_leaves_the_shards_of_every_replica_even_one_that_was_down`.

**Cost.** Each move rewrites what stays in its source's shards. Copies that 0.4.0 dropped have no record, and need one `compact` of their partition.
