# 1790. A stale reader stops when home is lost, for a commit that it never saw

Status: fixed
Found by: the tester of regions

**Trigger.** A client with `max_stale` of an hour only gets one key. Another client commits to another group. The standbys miss that commit, and home is lost.

**How it showed.** 2 of 2: each later get of that reader ends as `Unavailable`. A new client gets the key at once. With no missed commit it goes on (1 of 1). Killing home under steady writes, with no cut, stopped 1 of 180 readers.

**Cause.** `refresh_members` in `crates/client/src/members.rs` polls the leader each second, and passes its head to `seen.saw` one poll later. `Route::learn` does it at once, for every node that a search hears. Each read sends that as `seen_seq`, and `for_stale_reads` waits for it.

**Fix.** A client keeps two marks. Commits, and its search for a rollback, send the highest `seq` that it has heard of. Stale reads send the highest that a caller was shown. Polls, searches and `identity` raise only the first, and a list that finds a way raises the second only to its tenures.

**Test.** `a_stale_reader_waits_only_for_what_it_was_shown` in the client. The script, `stuck/stale-reader-waits-for-commits-that-it-never-saw`, holds.

**Cost.** One more atomic maximum for each message of answers.
