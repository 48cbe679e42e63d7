# 1835. The audit log quoted a rule's whole pattern

Status: fixed
Found by: the tester of rights and bad input

**How it showed.** An invalid rule with a pattern of 20 MB left a line of 20 MB.

**Cause.** Entries of rules and erasures did not cut patterns and names as the others do. Nor did a gateway cut the name in a denial.

**Fix.** All are cut at 64 bytes.

**Test.** `test_dumps_snapshots_and_range_deletes_are_audited`, and promise/audit-log-quotes-a-whole-pattern.

**Cost.** None.
