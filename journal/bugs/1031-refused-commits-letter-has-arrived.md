# 1031. A refused commit's letter has arrived

Status: fixed
Found by: the tester of the fixes of backups

**How it showed.** A commit's letter arrived, and its sender's partition was recreated from an earlier backup. The retry was `Refused`, so its caller sent the letter again.

**Cause.** With `born` the retry is only looked up, and the new epoch took its lack of a receipt for proof. A group's `identity()` named no home.

**Fix.** It names one. Another store's or epoch's refusal of a commit with letters becomes *unknown*.

**Test.** `wrong/refused-commits-letter-has-arrived`, which now accepts *unknown*, and its control hold.

**Cost.** An unsaved commit with letters is also *unknown* after a plain move. The message says that its group does not have it.

**What is left.** An identity that is put together by hand, as for `apply` or gRPC, has no home, and is still refused.
