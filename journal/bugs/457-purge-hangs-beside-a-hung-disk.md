# 457. `compact` waited for as long as one copy's disk hung

Status: fixed
Found by: the tester of the core
Last fix tried by: the tester of the store's fixes, who reran its script

**How it showed.** A follower's file system was frozen on a quiet partition. `compact --purge` printed nothing in 100 s. Release 0.2.0 does the same.

**Cause.** A compaction may take hours, so the call has no deadline, and nothing looked at the node meanwhile. Nor did the node know: it watched only its reads, its term and its commit log.

**Fix.** The store counts the calls that change or sync its files, as it does its reads. `Compact` ends as `UNAVAILABLE` once such a call has hung, or the node has been stalled, for 30 s on end.
A purge then names that copy, and reports the others.

**Test.** `a_purge_ends_once_a_write_has_hung_though_nothing_else_is_written` still waited without the fix. `hung_reads::every_call_of_a_purge_that_changes_the_disk_is_watched` checks the
count, and cannot run on the old code. `stuck/purge-hangs-beside-a-hung-disk` holds.

**What failed.** The limit of other long reads was weighed. It would end a compaction at any short stall, which the compaction itself may cause, and would not end on a quiet partition.

**Cost.** Two atomic operations for each such call, which was not measured. The compaction goes on if its disk comes back.
