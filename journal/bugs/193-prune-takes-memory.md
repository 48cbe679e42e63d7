# 193. A scheduled prune took the node's memory

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** A node with 32 MiB took 504 MiB in its first round.

**Cause.** The prune held every kept record, and each names all packs of the store.

**Fix.** It folds each record into one set as it reads it. `--at` drops those lists, and `check` keeps runs of backups for each
chunk.

**Test.** `a_prune_holds_one_record_at_a_time`, which counts allocations and fails without the fix.

**Cost.** None.
