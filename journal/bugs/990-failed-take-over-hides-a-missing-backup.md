# 990. A failed `--take-over` makes a restore fall back in silence

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** The newest scheduled record was missing. After a `--take-over` had failed, a restore gave the older backup and exited with 0.

**Cause.** The take-over cleared the lease, which alone knew of that backup.

**Fix.** It first writes the missing number to `leases/newest`, and fails if it cannot.

**Test.** `a_take_over_that_fails_does_not_hide_a_missing_record`.

**Cost.** One more reading of the lease in a take-over.
