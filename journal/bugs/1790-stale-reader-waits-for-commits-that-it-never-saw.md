# 1790. A stale reader stops when home is lost, for a commit that it never saw

Status: open
Found by: the tester of regions

**Trigger.** A client with `max_stale` of an hour only gets one key. Another client commits to another group. The standbys miss that commit, and home is lost.

**How it showed.** 2 of 2: each later get of that reader ends as `Unavailable`. A new client gets the key at once. With no missed commit it goes on (1 of 1). Killing home under steady writes, with no cut, stopped 1 of 180 readers.

**Cause.** `refresh_members` in `crates/client/src/members.rs` polls the leader each second, and passes its head to `seen.saw` one poll later. `Route::learn` does it at once, for every node that a search hears. Each read sends that as `seen_seq`, and `for_stale_reads` waits for it.

**Fix** (not tried). Keep the `since` of commits apart from what callers were shown. Stale reads send only the latter.

**Elsewhere.** `inspect.rs` and `list_ranges` raise the same mark.

**Test.** `stuck/stale-reader-waits-for-commits-that-it-never-saw`, which is expected to fail.
