# 7. A feed on a replica's directory gave a commit that was never saved

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** While an old leader installed an image, `watch --dir` printed its unsaved commit with a valid cursor. After a power loss
there, `verify` reported false damage.

**Cause.** An install publishes the new manifest before it makes the gap that sets the old log apart.

**Fix.** While `staging/install` exists there is no history: `Reader::find` and `history_segments` ask before they list. That covers feeds,
dates, an observer's search for its last root, and `verify`.

**Test.** `crashes::no_step_of_an_install_lets_a_feed_read_records_that_were_never_saved` in `crates/store/tests/image` stops an install at each
call. It fails without the fix. `wrong/feed-shows-unsaved-commit-in-install` holds.

**Cost.** One `stat` for each search of history. A feed gets `too_old` from the install's decision on, a few syncs sooner than before.
