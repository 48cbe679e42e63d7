# 106. The retry of a saved commit numbered 2^64-1 was called refused

Status: fixed
Found by: the tester of the store

**How it showed.** Once its receipt was dropped, the retry was told to use a higher number.

**Cause.** A client's floor is one more than its last dropped number, and that saturated.

**Fix.** A floor of 2^64-1 proves nothing, so the answer is *unknown*.

**Test.** `catalog::clients::tests::a_dropped_receipt_of_the_last_number_there_is_proves_nothing`. It failed on the old code.
`wrong/highest-number-says-refused` holds.

**Cost.** None.
