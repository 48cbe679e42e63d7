# 105. The Rust client called the retry of a saved commit invalid

Status: fixed
Found by: the tester of the clients

**How it showed.** It could not route the retry, and said *invalid*.

**Cause.** That arm asked only whether this process had sent the commit.

**Fix.** A commit with its caller's identity ends as *unknown* there.

**Test.** `a_retry_that_cannot_be_routed_is_unknown` got *invalid* without the fix. `wrong/saved-retry-called-invalid` exits 0, five times in a row.

**Cost.** A first attempt with such an identity and the wrong role or partition is *unknown* too. The message still says why.
