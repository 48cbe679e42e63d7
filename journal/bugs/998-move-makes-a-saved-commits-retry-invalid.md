# 998. A move makes a saved commit's retry invalid

Status: fixed
Found by: the tester of the record

**How it showed.** A commit just under the size limit was saved, and its group moved. The retry was `Invalid`.

**Cause.** The limit counts stored keys, which begin with the copy's number, and it was checked before the look-up.

**Fix.** A group's commit that is too large is first looked up. The translator's own bound leaves the copy's number out.

**Test.** `a_retry_that_is_too_large_in_its_new_copy_gets_its_receipt`. `wrong/move-makes-a-saved-commits-retry-invalid` and its control hold.

**Cost.** None.
