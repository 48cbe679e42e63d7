# 270. `watch --dir --since` says `too_old` on a busy node

Status: fixed
Found by: the tester of the last fixes

**How it showed.** About 1 call in 200, for the present moment, failed on a node with a short history. 5e87bd0 passed 8,200.

**Cause.** The second fix of bug 37 started the search two minutes early. That was in the segment that expires next, and it holds no pin.

**Fix.** The search no longer starts early. If history moves on under it all the same, it goes on from the new start.

**Test.** `dates::a_search_for_now_works_whenever_history_expires_under_it` purges before each of the search's calls in turn, and got `TooOld` without the fix.
`promise/since-says-too-old-on-a-busy-node` failed in 5 of 670 calls before, and held five times in a row.

**Cost.** None.
