# 503. `verify` can call a sound replica damaged after its upgrade

Status: open
Found by: the tester of the closing fixes

**How it showed.** A replica of 0.2.0 had a gap in its history behind a reader's pin. For about 20 ms of its first open, `verify` named that gap as a lost segment. If the node was killed
just then, it went on doing so. The fixes of 468 and 499 caused it.

**Cause.** The open makes the ballast, which says that this release has written there, before it marks the gap.

**What failed.** No fix was built: it was found after the code was frozen. Left to try: mark the gap first. Neither fix is undone, since without them `verify` passes history that is really lost.

Known issue: `verify` can name a lost segment in a sound replica whose history has a gap that 0.2.0 left behind a reader's snapshot: during its first open after the upgrade, or until that snapshot ends if the open crashed. End long reads before you upgrade a node.

Expected to fail: wrong/verify-during-a-replicas-first-open (race)
