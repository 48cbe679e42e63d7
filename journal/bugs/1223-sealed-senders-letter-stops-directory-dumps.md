# 1223. A letter that was on its way at a seal stops `dump --groups --sealed` until the copy is dropped

Status: fixed
Found by: the tester of the core

**How it showed.** A group moved while one of its letters waited. The letter arrived, and all writes stopped. Every dump of the source's directory still failed with "letters on their way".

**Cause.** A sealed copy's outboxes are frozen, and the arrival is recorded at the target. The same held for kept letters that a later restart or recovery put in doubt.

**Fix.** Once the source has recorded that the seal cannot thaw, the dump leaves such a copy out, as if it had been dropped then. So it needs `--within`, which shows that the target's dump has those groups. That dump checks their letters.

**Not chosen.** Skipping the check for every sealed copy: if the target was dumped before the move, the sealed copy counts, and its letter would be in no dump. Having the source record arrivals: a receiver in the sealed copy would still lack them.

**Test.** `a_replaced_copy_whose_letter_waits_counts_as_having_left`. `stuck/sealed-senders-letter-stops-directory-dumps` now gives `--within`, and finds the sender's key and its letter in the other dumps. It still fails without the fix.

**Cost.** Such a dump needs `--within` from the move on, and not only from the drop. The fix caused 1250. A seal cannot thaw either if its target has been recovered. Until the reconcile that follows, its groups may then show only as a gap in `positions`.
