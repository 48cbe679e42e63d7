# 13. In a store from 0.1.0, a different commit under a used identity got a receipt and was dropped

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** A hundred new commits under numbers that 0.1.0 had saved each got the old receipt, and none was stored.

**Cause.** Format 1 has no digests, and a missing digest was taken to match every commit.

**Fix.** Such a commit is answered *unknown*. The message names the `seq` that was saved under the identity.

**Test.** The format test of 0.1.0's files sends a true retry and a different commit, and requires *unknown* for both. It used to
require the receipt for the retry. With the fix taken out, it and the test of 0.1.0's backups fail, with the old receipt.
`lose/upgraded-identity-drops-commit` holds. The upgrade test of the binary was ported likewise.

**What failed.** Comparing with history was considered and not built. History has neither a commit's conditions nor the amount of
an `add`, and it expires, so it could not tell a retry either.

**Cost.** A true retry of a commit that 0.1.0 saved no longer gets its receipt, unless a client made its identity (bug 245).
