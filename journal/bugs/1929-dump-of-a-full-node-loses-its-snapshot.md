# 1929. A dump of a full node can lose its snapshot

Status: open
Found by: CI

**How it showed.** The script of bug 1188 failed in CI: just after a full lone node's restart, `dump --addr` ended with "this snapshot is gone". It did so in 1 of 15 runs on 0.6.0, and in 0 of 15 more on this release.

**Cause.** By reading, a full node keeps no manifest for a reader's pin, even its own, and its first checkpoint after the restart came during the dump.

**Fix.** None was tried. The room that such a pin holds is what a full disk needs for deletes. The dump fails, and says to start again.

**Test.** `stuck/full-lone-node-erases-nothing-after-a-restart once` is the script as it was, and shows this now and then. Without `once` it starts again after that one error, for up to 15 s, and still guards bug 1188. One more try was not enough: on a crowded machine, 2 of 30 runs lost the second snapshot too.

**Cost.** None.
