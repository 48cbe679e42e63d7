# 595. An entry that a dead disk never synced blocked every election

Status: fixed
Found by: the tester of the fix for [565](565-restart-beside-a-silently-dead-disk.md)

**How it showed.** Both followers restarted, and in that second a commit reached a leader whose disk was dead. There was no leader 40 s later, and the status said only "electing a leader".

**Cause.** The election needed all three votes, and the failed node refused both candidates for lacking that entry. A hung disk's unsynced entries stop counting after 5 s, but a failed replica no longer runs that timer.

**Fix.** A node that only votes asks a candidate for what it has synced or knows to be committed, with no timer. No saved commit rests on its copy of the rest: a follower acknowledges, and a leader counts itself,
only as far as Raft has been told that the log is synced, and after a failure Raft is told nothing more.

**Test.** `dead_disks::an_entry_that_it_could_not_sync_bars_no_candidate` gets no leader without the fix, nor does `stuck/dead-leaders-unsynced-entry-blocks-elections` with `abort`.
`an_entry_that_it_synced_counts_though_it_never_heard_that_it_was_saved` fails if the node asks only for its commits. A first form of it, with an emptied disk, passed even then, and was replaced.

**Cost.** If the dead disk alone has synced an entry, the partition still waits for it, as for a hung one.
