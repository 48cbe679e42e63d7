# 2005. The index's entries make a broadcast too large that 0.6.0 saves (promise, minor)

Status: fixed
Found by: the tester of the fixes of loads and letters

**Trigger.** Plain use. One commit has 20,000 letters of 1,450 bytes, between groups with UUIDs for names. That is 29 MB of values.

**How it showed.** Every run: `invalid`, "commit too large: 34.7 million bytes". 8c068549 and 0.6.0 save it, so it begins to fail when the level rises. The control has shorter letters. The retry of one that 0.6.0 had saved does get its receipt.

**Cause.** `post` in `crates/groups/src/post.rs` adds an index entry with both names to the commit for each letter, and `Commit::check` counts those toward `COMMIT_BYTES`. An idempotency key has an allowance there (`KEYED_BYTES`), and the entries have none.

**8c068549** holds. It is new with b6336822.

**Fix.** A placed commit's entries count toward neither its bytes nor its operations. A fixed allowance would not do, since 60,000 letters can have 24 MB of entries. An entry is shorter than its letter, so the allowance is capped at half of the commit. That keeps a logged entry under the 128 MiB that a place in a shard's log can address, and a message under the peers' 256 MiB.

**Elsewhere.** A held group's commit counted them too, with the values that it ends. And the queue refused any commit that alone outweighed it, as one of many letters now can. An empty queue takes it.

**Test.** `the_index_uses_up_none_of_a_commits_bytes`, and `promise/index-entries-make-a-broadcast-too-large` with `held` and `many`.

**Cost.** The largest stored commit can be nearly twice as large. A placed commit's check looks at the first byte of each put's key.
