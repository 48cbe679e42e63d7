# 204. Rust's `map` was empty if its first address was a blank spare

Status: fixed
Found by: the tester of the clients

**How it showed.** It gave no partitions, and no error.

**Cause.** A blank node says that it is of partition 0, and its empty map was taken.

**Fix.** Both clients take an empty map only from a lone node. Rust asks no blank one, and goes on to the other members.

**Test.** `the_map_comes_from_no_blank_node` got no partitions without the fix. The finder's script exits 0.

**Cost.** None known; not measured.
