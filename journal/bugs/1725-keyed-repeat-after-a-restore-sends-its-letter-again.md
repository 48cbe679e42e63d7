# 1725. After a restore, a keyed repeat sent its letter again

Status: fixed
Found by: the tester of the stated limits

**How it showed.** A keyed commit debited one group, and credited another by letter. The sender was restored, and the caller repeated it. The debit was 1, and the credit 2.

**Cause.** Only an identity gave a letter a stamp, so a keyed commit's left no stub.

**Fix.** Such a letter has a stamp from its key, and its commit's time on its range's clock. [The entry on keys](../clients/idempotency-keys.md#letters) says why it needs the time.

**Test.** `keyed::a_repeats_letter_applies_once_after_a_restore_and_again_once_its_key_has_gone`. The script holds.

**Cost.** 30 bytes and one operation more for each keyed letter, and a read and a stub of about 40 bytes at its receiver, for a week. A courier of 0.6.0 ignores the stamp.
