# 1003. A retry after a move is fenced for ever

Status: fixed
Found by: the tester of the record

**How it showed.** A move's target was killed as it took the range. Retries there were then `fenced` without end, and held up their client's later commits.

**Cause.** Giving a receipt counts as returning the store's root of that `seq`. So a receipt from another store was withheld until a later root was returned, and nothing returned one.

**Fix.** The receipt is given at once. The ledger notes its `seq`, and does not take that one for a return.

**Test.** `receipts_and_used_numbers_follow_their_range_and_go_with_its_copy`. `stuck/retry-after-a-move-is-fenced-for-ever` and its control hold.

**Cost.** If the store's own root of that same `seq` is returned just then, observers stay marked as stale until the next.
