# 1124. After a lone node's rollback, an unknown commit whose letter arrived is called refused (1031 by another way)

Status: open
Found by: the tester of the fixes of letters

**Promise.** A refused commit had no effect, and each letter applies once.
**Trigger.** A commit under `identity()` is unknown, and its letter arrives. Its lone node starts from a snapshot that was taken just before. The caller retries.
**Seen.** `superseded ... send it as a new commit`. Done so, there is one debit and two credits: 2 of 2. `control` gets its receipt. The build before 1049's fix refuses too, but its old mark hid the second credit, so the doubling is NEW with 1049.
**Cause.** The doubt of 1031 goes by `revived`, which a rollback does not change. A lone node takes its lack of a receipt for proof, though its disk may be old. Such an identity has no stamp.
**Way out.** After its restart, a lone node answers *unknown* to a commit with letters whose `born` is of an earlier run. The same answer to a client's own resend would also end `retry-after-a-lone-rollback-doubles-a-letter`.

Expected to fail: wrong/refusal-after-a-lone-rollback-hides-a-letter
