# 302. `backup --take-over` forgot for how long the earlier owner had been idle

Status: fixed
Found by: the tester of replication's and backups' fixes, from reading

**How it showed.** In a test, `--at` a time after the old line's last backup was refused, though its lease had covered that time.

**Cause.** The lease was cleared before the new line's first record had read it.

**Fix.** That time is first noted in `leases/current`.

**Test.** `a_take_over_keeps_the_idle_time_that_only_the_lease_knew_of`. Without the fix the time is refused.

**Cost.** One more write in a take-over.
