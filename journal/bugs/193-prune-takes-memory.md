# 193. A scheduled prune took the node's memory

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** A node with 32 MiB took 504 MiB in its first round.

**Cause.** The prune held every kept record, and each names all packs of the store.

**Fix.** It folds each record into one set as it reads it. `--at` drops those lists, and `check` keeps runs of backups for each
chunk.

**Test.** `a_prune_holds_one_record_at_a_time`, which counts allocations and fails without the fix.

**Cost.** None.

**The test's own race.** It failed once on a loaded machine, with 29,016 bytes for two backups where 63,560 is usual. Most likely a buffer of the call before was freed
on another thread after the count began. It now counts eight peaks of each kind from the lowest start, with the same bound. That passed 72 runs of 72, and with every record held it gave 23 MB against 255 kB.
