# 2005. The index's entries make a broadcast too large that 0.6.0 saves (promise, minor)

Status: open
Found by: the tester of the fixes of loads and letters

**Trigger.** Plain use. One commit has 20,000 letters of 1,450 bytes, between groups with UUIDs for names. That is 29 MB of values.

**How it showed.** Every run: `invalid`, "commit too large: 34.7 million bytes". /work/new4 and 0.6.0 save it, so it begins to fail when the level rises. The control has shorter letters. The retry of one that 0.6.0 had saved does get its receipt.

**Cause.** `post` in `crates/groups/src/post.rs` adds an index entry with both names to the commit for each letter, and `Commit::check` counts those toward `COMMIT_BYTES`. An idempotency key has an allowance there (`KEYED_BYTES`), and the entries have none.

**/work/new4** holds. It is new with b6336822.

**Test.** `promise/index-entries-make-a-broadcast-too-large`, which is expected to fail.
