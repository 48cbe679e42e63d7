# 548. After a denied try, an `Unknown` Python commit applied behind a later one

Status: fixed
Found by: the tester of the fix of 374

**How it showed.** A commit's first try died with its node, and its second was denied. A later commit was saved, and finding out about the first overwrote it.

**Cause.** The first form of `born` in Python, which was in no release. The denied try moved `born` to the new fence, but did not count as a try there. So the commit passed for fenced off, with an identity that could run.

**Fix.** That code is gone ([python-client](../clients/python-client.md#one-core)). The Rust client keeps one field for both the fence that it hands out and the one that it judges by.

**Test.** `lose/denied-try-lets-an-unknown-commit-pass` holds. `test_a_try_that_is_denied_under_a_new_fence_frees_no_unknown_commit` forces the same order, and fails with that Python client.
