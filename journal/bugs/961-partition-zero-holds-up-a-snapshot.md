# 961. Partition zero holds up a snapshot

Status: fixed
Found by: the tester of the clients

**How it showed.** With partition 0 down, a feed of the pool with a snapshot gave no key of the healthy partitions.

**Cause.** `Client::map` asked only the nodes of the client's own partition, which is 0 unless one is named.

**Fix.** It asks every known address in turn, until a node that serves has given its map. The map of a node that does not serve is enough only when all have been asked.

**Test.** Its script, which CI runs.

**Cost.** None while the first address answers.

**Elsewhere.** The seeker of groups, `ranges`, `compact` and `partitions()` use the same call.
