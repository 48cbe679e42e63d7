# 378. `replace` gave up a healthy voter beside a slow one

Status: fixed
Found by: the tester of the last fixes

**How it showed.** One disk took 500 ms a sync, and another node was replaced. If the slow node died within 3 s, there was no leader until it came back or a
recovery was forced, in 5 runs of 5.

**Cause.** The fix of 361 let the voters pass through the leader and the slow node alone.

**Fix.** That fix was undone, and 361 is open again.

**Test.** The expected failure of 361 shows that the old node keeps its vote, and did not fail with that fix. `stuck/replace-stakes-all-on-a-slow-voter` holds.

**Cost.** Bug 361.
