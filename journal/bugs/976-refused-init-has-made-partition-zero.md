# 976. Refused init has made partition zero

Status: fixed
Found by: the tester of upgrades

**How it showed.** A refused `init` had created partition 0 with the mistaken settings.

**Cause.** Only each founder checked its seed, and partition 0 went first.

**Fix.** `init` and `add-partition` first check every node's store and `--shards` against the count and `--groups`.

**Test.** `fleet::reruns::an_init_that_a_later_node_would_refuse_creates_nothing`. Seven tests had used this very fault to stop a command half way. They now use a map that cannot be written.

**Cost.** None.
