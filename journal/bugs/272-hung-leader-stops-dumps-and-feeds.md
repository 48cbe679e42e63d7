# 272. A leader keeps leading if only a dump's or a feed's reads hang

Status: fixed
Found by: the tester of the last fixes

**How it showed.** With the fault of 56 and no other reads, `dump --addr` had no answer in 20 s, and the leader stayed.

**Cause.** Only the store's own reads were watched, and these go through the node's observer.

**Fix.** The reads of an observer that a node opens on its own store are counted with the store's.

**Test.** `hung_reads::the_reads_of_a_nodes_own_observer_are_watched` in `testing/sim`: without the fix a read under way went unnoticed. The
reproduction holds for a dump and for a feed.

**What failed.** Nothing was tried before this.

**Cost.** None: an observer's reads were counted before, and nobody looked.
