# 1717. A saved `transact` was told that it was not applied

Status: fixed
Found by: the tester of the clients

**How it showed.** The reply to a transaction was lost. Its `run`, sent again under the error's identity, got `Invalid`, with the advice to use a higher number.

**Cause.** That of [1701](1701-settled-transaction-runs-without-its-guards.md). The retry lacked the reads' conditions, so its digest differed.

**Fix.** The same.

**Test.** `test_an_unknown_transaction_is_settled_with_its_guards`, where the commit is saved. The script holds.

**Cost.** None.
