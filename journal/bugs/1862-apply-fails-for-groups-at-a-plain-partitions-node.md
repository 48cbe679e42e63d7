# 1862. `apply` failed for lines with groups at a plain partition's node

Status: fixed
Found by: the tester of the clients

**How it showed.** Given only such a node, it exited 1 before it read a line: "serves partition 1, and no partition was named".

**Cause.** Unless the first node that answered was of the pool, it asked partition 0 for its shards at once.

**Fix.** It asks at the first line that names no group.

**Test.** `apply_takes_a_plain_partitions_node_for_lines_with_groups` in `crates/cli/tests/cli/fleet/auto.rs`.

**Cost.** An error about the partition now comes at that line, and not before the input is read.
