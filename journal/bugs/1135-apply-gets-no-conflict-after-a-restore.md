# 1135. Apply gets no conflict after a restore

Status: fixed
Found by: the tester of the fixes of record

**How it showed.** In a group that had ever been restored, `apply` sent a commit with a fresh `born`, a letter and a condition that failed. It was *unknown*, and so was its repeat.

**Cause.** Since 1119 every failure with letters was *unknown* unless the identity named `revived`, which `apply` cannot.

**Fix.** A restore ends a group's `born`, so under one that still holds no attempt was taken back. 1119 had shown that to be false only because clients gave a current `born` to bare identities, which 1126 has ended.

**Test.** The script and its control hold, and so does 1119's. Script in CI: promise/apply-gets-no-conflict-after-a-restore

**Cost.** None. Once that `born` has ended, the cost of 1052 still applies.
