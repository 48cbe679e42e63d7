# 66. A dump with 5,000 prefixes took 2.5 GB

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** A dump of a tiny store killed a node that could map 2 GiB.

**Cause.** `Snapshot::select` made a scan for each pair of a shard and a prefix, all at once.

**Fix.** It is an iterator, which reads one key to pass over all the prefixes that a shard lacks.

**Test.** `selections::a_selection_gives_its_keys_and_no_scan_for_each_pair_of_shard_and_prefix` in the simulator's `observer` suite. It bounds the
number of scans by the keys found, which the product of shards and prefixes passes. `stuck/dump-of-many-prefixes` holds.

**Cost.** `Snapshot::select` gives an iterator of `Result<Scan>` where it gave a `Vec<Scan>`. One more small read for each prefix that has keys.
