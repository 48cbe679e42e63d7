# 1031. A refused commit's letter has arrived

Status: fixed
Found by: the tester of the fixes of backups

**How it showed.** A commit's letter arrived, and its sender's partition was recreated from an earlier backup. The retry was `Refused`, so its caller sent the letter again.

**Cause.** With `born` the retry is only looked up, and the new epoch took its lack of a receipt for proof. A group's `identity()` named no home.

**Fix.** A node refuses a commit with letters only if its group has not been revived since the identity was made ([the rule](../clients/proof-of-no-effect.md)).

**Test.** `wrong/refused-commits-letter-has-arrived`, which now accepts *unknown*, and its control hold.

**What failed.** The first fix had the client compare stores. That left 1050, 1052, and identities that are put together by hand, as for `apply` or gRPC.

**Cost.** See 1052.
