# 1120. A client's own retry doubles a letter after its lone sender goes back to a snapshot

Status: fixed
Found by: the tester of the fixes of letters

**How it showed.** A lone sender delivered a letter, and went back to a snapshot before its client had the receipt. The client's retry delivered it again.

**Cause.** The fix of [1049](1049-recovery-keeps-a-commit-and-drops-its-letter.md) left no stub for a first attempt, as if only a revival could undo one.

**Fix.** A lone store's letters with a stamp all leave a stub.

**Test.** Script in CI: wrong/retry-after-a-lone-rollback-doubles-a-letter

**Cost.** A key at the receiver for each letter from a lone partition. It can [stay for good](1145-stubs-outlast-an-erasure.md).
