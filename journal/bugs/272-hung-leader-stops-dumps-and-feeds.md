# 272. A leader keeps leading if only a dump's or a feed's reads hang

Status: open
Found by: the tester of the last fixes

**How it showed.** With the fault of 56 and no other reads, `dump --addr` had no answer in 20 s, and the leader stayed.

**Cause.** From reading: only the store's own reads are watched, and these go through the node's observer.

**What failed.** No fix was tried. Left to try: watch the observer's reads likewise.

Known issue: if a leader's disk hangs only the reads of dumps and feeds, it keeps leading, those get no answer, and `cluster status --check` passes. Restart it.

Expected to fail: stuck/hung-leader-stops-dumps-and-feeds
