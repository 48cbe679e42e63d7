# 502. A restart makes `drain` and `cluster status` forget failing flushes

Status: open
Found by: the tester of the last fixes

**How it showed.** A follower was named for failing flushes, and was then drained and restarted. Status no longer named it, the next drain exited 0, and commits stopped 8 MB after that node did.

**Cause.** The fix of 492 keeps the failure in memory, and the reopened store has no flush due.

**What failed.** No fix was built: it was found after the code was frozen. Left to try: one flush at each start.

Known issue: A restart makes a node forget that its flushes or checkpoints fail, until it next tries one. So `drain` of another node passes, and commits can stop until that one is back. Mend or replace such a node before a rolling restart.

Expected to fail: stuck/restart-hides-failing-flushes-from-drain (race)
