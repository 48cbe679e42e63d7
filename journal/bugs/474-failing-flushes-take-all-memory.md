# 474. While flushes failed with a disk error, a node's memory grew without bound

Status: fixed
Found by: the tester of the core
Last fix tried by: the tester of replication's fixes, who ran it

**How it showed.** With `tables` made immutable, a lone node with `--memory 32MiB` took one commit of 4 MB a second, refused none, and reached 380 MiB in 90 s.
5e87bd0 does the same.

**Cause.** Commits were refused for failing checkpoints, damaged logs and a full disk. After any other failure of a flush they crawled, and a crawl passes any bound in the end.

**Fix.** The planner sums the logs whose last flush met such an error. If they take an eighth of the budget, and all logs have reached their limit, every change is
refused as `overloaded`. Deletes are too, since they cannot help. A follower cannot refuse, so it takes no entries, as it does for failing checkpoints.

**Test.** `changes_are_refused_before_logs_that_cannot_be_flushed_outgrow_the_budget` in the store's `maintenance` suite, and
`flushes::a_follower_whose_flushes_fail_falls_behind_and_catches_up_once_they_work` in the simulated cluster. Both fail without the fix.
`promise/failing-flushes-take-all-memory` held twice, at 72 MiB.

**What failed.** Nothing was tried before this.

**Cost.** Commits that used to crawl are refused, and for up to 30 s after the disk is mended, until the next try. If the third node is down, such a follower stops its
partition's commits, where they used to crawl until it ran out of memory. Reads then go on. If that follower has already lost its vote, the loss of either other node stops reads too, until that node is back (493). Speed was not measured.
