# 1190. NEW with 1147's fix: after many unsaved commits, no ordinary client can commit, even after a restart

Status: fixed
Found by: the tester of the fixes of identities

**How it showed.** 33,000 bare identities with `since` failed an `add` and asked again, with no saved commit in between. Every later commit under a client's own identity was *unknown*, also after a restart.

**Cause.** A listing in a record with no commits has a `last_seq` one past the head (1147). Dropping its client put that into `Forgotten`, where no `since` could reach it.

**Fix.** Only a batch with commits drops clients.

**Test.** `clients::tests::listings_with_no_commit_leave_the_head_good_as_a_since`. `stuck/many-unsaved-names-shut-out-all-clients` and its control hold.

**Cost.** Until the next commit, the table can pass its limit by the 32,768 names that may wait for one.
