# 1642. A delete of a prefix takes no `before_seq`

Status: fixed
Found by: a tester's reading

In `apply` and the gateway, a `delete_range` with both `prefix` and `before_seq` was invalid, though the reference allows it. Only the form with `start` read that field. Nothing was deleted.

**Test.** `a_delete_of_a_prefix_spares_keys_from_its_before_seq_on`.
