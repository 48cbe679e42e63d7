# 194. A Rust client that the store had forgotten got *unknown* for every new commit

Status: fixed
Found by: the tester of the core

**How it showed.** It took many other client names between two of its commits, and lasted for as long as it kept committing.

**Cause.** A new commit's `since` is the highest `seq` seen, and *forgotten* raised nothing.

**Fix.** If that answers the only attempt of a commit that the client named, it has not run. It is sent again on a new stream, with the `seq` that
this learns.

**Test.** `a_client_that_the_store_has_forgotten_goes_on_committing` got *forgotten* without the fix. The finder's script exits 0.

**Cost.** None known; not measured.

**What failed.** The commit that was sent again could pass a later one: see 208.
