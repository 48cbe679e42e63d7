# 706. The audit log misses a change of a retention rule

Status: fixed
Found by: a tester of the audit log

**How it showed.** Setting a rule left no line, and a purge was logged as a plain compaction.

**Cause.** Only the names of calls were logged.

**Fix.** The calls that take commits, and `Compact`, log what they are asked.

**Test.** `secure/audit-log-misses-a-retention-rule`, and `crates/cli/tests/cli/certs.rs`.
