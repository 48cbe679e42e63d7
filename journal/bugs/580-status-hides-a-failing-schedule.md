# 580. `cluster status` said nothing of a schedule that failed or had forked

Status: fixed
Found by: a tester

**Cause.** Only the log and the metrics knew. The copy that kept the place did not look for a fork until it pruned.

**Fix.** A node's description has the failure of its last look at the place, an open fork, or the failure of its last backup until any copy has made a later one.
It is a warning, since no commit or restart needs to wait for it.

**Test.** Script in CI: promise/status-hides-a-failing-schedule, which fails without the fix.

**Cost.** One more listing of `leases` in each look, five times a period.
