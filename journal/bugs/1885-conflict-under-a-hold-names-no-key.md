# 1885. The conflict of a commit that ended too much named no key

Status: fixed
Found by: the tester of the fixes of retries and holds, before any release had it

**How it showed.** It said "a key of this commit", so its caller could not tell which range to split.

**Cause.** The store named the key, but the client looked for it only among `add`s and `append`s.

**Fix.** If none of those is meant, it looks among all operations. A repeat under an idempotency key still says only that the commit was in conflict.

**Test.** `a_load_replaces_more_than_one_commit_can_preserve` in `crates/cli/tests/cli/groups/legal.rs`.

**Cost.** None.
