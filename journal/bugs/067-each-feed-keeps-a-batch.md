# 67. Each feed kept its own copy of the last batch

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** With 100 feeds, one commit of 8 MB took a node far past its budget, and it stayed there.

**Cause.** A batch that was too large for the shared cache was read by each feed, which kept it until its next.

**Fix.** Between calls a feed keeps only a place in the log. The observer keeps one batch that is too large for its cache, for all its feeds.

**Test.** `idle_feeds_keep_no_batch` in `crates/store/tests/held_memory.rs` fails once a feed keeps its last batch again.
`stuck/each-feed-keeps-a-batch`, which showed the fault on 5e87bd0, holds.

**Cost.** Two feeds that are in different large batches may each read theirs again for every message. Not measured.
