# 1015. A reconcile cuts a linger short

Status: fixed
Found by: the tester of the record

**How it showed.** After a reconcile, a copy that was to linger for a day was dropped in 307 s.

**Cause.** A reconcile turns a seal into a left part, which has no pace.

**Fix.** It saves a longer linger beside that.

**Test.** `a_copy_keeps_its_linger_through_a_reconcile`.

**Cost.** The linger counts from the reconcile.
