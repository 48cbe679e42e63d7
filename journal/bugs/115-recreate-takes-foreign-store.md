# 115. `--recreate` took another cluster's or partition's store

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** It took the same number's backup from another cluster, and a live partition's backup from 0.1.0.

**Cause.** It compared only the label's number, and passed a store with no label.

**Fix.** A seed names its label's cluster. One with no label is compared with the store ids in the seats of all nodes that answer,
in a plain `add-partition` too. `--renumber` overrides both.

**Test.** `a_partition_is_not_recreated_from_another_s_store`, which fails with the binary of 5e87bd0.
`lose/recreate-takes-a-foreign-store` exits 0.

**Cost.** `add-partition` surveys the cluster once. A store with no label cannot be told once all of the lost partition's nodes are gone.
It used to pass then, and now needs `--renumber`, even if it is the right one: `a_store_with_no_label_seeds_a_lost_partition_only_on_the_operators_word`.
