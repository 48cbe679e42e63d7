# 1788. After a takeover, one cut-off standby made new clients fail

Status: fixed
Found by: the tester of regions

**How it showed.** All of ten new clients failed at once with "forced to recover".

**Cause.** A search tied its client to the epoch of any node that served, even a standby that it would not use. The true leader then counted as a replacement.

**Fix.** A standby with no leader ties only a client that is to read from it, and is passed over by one that knows a later epoch.
A client whose `max_stale` reaches back to before the takeover may still read there first, and must then be made anew.

**Test.** `a_standby_with_no_leader_ties_only_a_client_that_reads_it`.

**Cost.** None.
