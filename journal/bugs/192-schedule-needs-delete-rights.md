# 192. A schedule stopped with keys that may not delete

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** From the third beat on, no backup started.

**Cause.** A lease counted as lost if the old ones could not be removed.

**Fix.** That is a warning, as a failed prune is.

**Test.** `a_lease_is_renewed_with_keys_that_may_not_delete`. Without the fix the third renewal fails.

**Cost.** With such keys old leases pile up, five a period.
