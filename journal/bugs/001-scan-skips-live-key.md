# 1. A scan skipped saved keys, and `append` replaced one

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** Overlapping scans of a queue left a gap over a live key, until a restart. Dumps, retention and `append` use the
same walk.

**Cause.** `Gaps::learn` joined two touching gaps under the later `since`. A put between the two had not yet split the older gap,
and could no longer, since a put splits only gaps that are older than it.

**Fix.** Two gaps join only if they have one `since`, or the list is checked through the later one.

**Test.** `tree::tests::scans::gaps_that_were_found_at_different_roots_hide_no_put_between_those` forces the order. On the old
code the scan was empty. `crates/store/tests/differential` now compares every answer with a model's on real threads, for two seeds
by default. `wrong/scan-skips-live-key` and `lose/append-replaces-a-saved-key` hold.

**Cost.** A join may wait for a later scan. Not measured.
