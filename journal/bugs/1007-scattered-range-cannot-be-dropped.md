# 1007. A scattered range can be neither dropped nor cancelled

Status: fixed
Found by: the fixer of bug 956, by reading, and then in the simulator

**How it showed.** A copy with 13,000 stretches of positions in 8 shards was never dropped: "commit too large". Its partition could not have retired. The move of such a range could not be cancelled either.

**Cause.** Both took one commit, with an operation for each stretch in each shard. With 512 shards, 196 stretches pass the limit.

**Fix.** A drop goes in pieces, and the part keeps the positions that are left. A cancel deletes from the first position to the last, since its copy has no other part.

**Test.** `a_copy_of_a_scattered_range_is_dropped`, `the_move_of_a_scattered_range_is_cancelled`.
`a_group_at_every_limit_moves_is_copied_and_erased_and_lets_its_partition_retire` tries the limits on names, keys, values, commits and letters, and found nothing.

**Cost.** Each piece waits its own `--linger`.
