# 1481. A lone node's revived copy was dumped before its letters had come again (the rest of 1285)

Status: fixed
Found by: the tester of the fixes of 0.5.0's losses

**How it showed.** A group moved to a lone node, and took 2,000 letters there. That node was rolled back, so the copy that lingered on the first was revived. `dump --addr` exited 0 with none of the letters, in 3 runs of 3. They came again 11 s later.

**Cause.** A lone node made its recall once in each epoch, and the node with the revived copy had begun no new one.

**Fix.** It makes one whenever its epoch or the latest revival among its ranges changes.

**Test.** Script in CI: wrong/revived-copy-is-dumped-without-its-letters

**Cost.** Dumps and erasures also wait for every partition's answer after a range that was once revived has moved to a lone node.
