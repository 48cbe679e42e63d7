# 1153. Add partition groups passes a plain one

Status: fixed
Found by: the tester of the tables and growth

**How it showed.** `add-partition` was run without `--groups`, and then again with it. The second run exited 0, and the partition stayed plain.

**Cause.** A rerun returned before the check of the store's kind and shard count.

**Fix.** A rerun makes that check too. For a node that has a seat, the error no longer advises emptying its directory.

**Test.** `promise/add-partition-groups-passes-a-plain-one`.

**Cost.** None.
