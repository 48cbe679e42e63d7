# 1933. A lone sender's stubs outlasted an erasure again

Status: fixed
Found by: CI

**How it showed.** The script of [1145](1145-stubs-outlast-an-erasure.md) failed every time: 102 kB stayed at the receiver after both groups were erased and purged.

**Cause.** The fix of 1746 gave every letter of a sole voter a stub. No release has removed stubs at an erasure: 0.6.0 left none for a first attempt.

**Fix.** A client says in `is_resent` whether it has moved a commit's `born` on. A lone node that may be on an old disk only looks such a commit up, so its first attempt needs no stub. A client that does not say, as that of 0.6.0, still leaves stubs. A node of 0.6.0 ignores the field.

**Not chosen.** To delete stubs at an erasure: a retry would then put its letter in the erased group again. To tell a retry by its `since`: a `seq` of the lost history is given anew.

**Test.** Script in CI: promise/stubs-outlast-an-erasure

**Cost.** Two bytes for each commit with letters. One that is in flight as a lone node restarts, and has no receipt, is *unknown* until every other partition has answered that node.

**What stayed.** The bar rests on [the notes](../control/notes.md), and a full partition took none. That was [bug 1934](1934-letter-to-a-full-receiver-deletes-twice.md).
