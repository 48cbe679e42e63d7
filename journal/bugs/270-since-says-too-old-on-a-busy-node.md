# 270. `watch --dir --since` says `too_old` on a busy node

Status: open
Found by: the tester of the last fixes

**How it showed.** About 1 call in 200, for the present moment, failed on a node with a short history. 5e87bd0 passed 8,200.

**Cause.** From reading: since the fix of 247 the search starts two minutes early, which is then in the segment that expires next, and it holds no
pin.

**What failed.** No fix was tried. Left to try: search again when a segment expires under it.

Known issue: on a node whose history is shorter than two minutes, `watch --dir --since` now and then says `too_old` though nothing is missing. Run it again.

Expected to fail: promise/since-says-too-old-on-a-busy-node (race)
