# 581. One 403 passed for proof that S3 honours `If-None-Match`

Status: fixed
Found by: a tester, as a lead

**Cause.** A policy may deny all overwriting, so the probe of [577](577-s3-was-not-held-to-its-terms.md) took any denial for that.

**Fix.** A denial counts only if it lasts for four tries, and the probe can then be read. Even so it is never final: each later write tries the probe again.

**Test.** `only_a_lasting_denial_of_a_probe_that_exists_shows_that_nothing_is_overwritten`. Script: promise/one-403-passes-the-probe. Both fail without the fix.

**Cost.** Only in a bucket with such a policy: 1.3 s before a command's first write, and one more request for each write. Keys that may not create `probe` are now refused.
