# 1371. Shed reads stop a client's commits, long after the overload

Status: fixed
Found by: the stress test of 0.5.0

**Promise.** clients.md: under overload, reads are shed and commits go on.

**Seen.** A leader was starved for 10 s. A pool's client then saved no commit for 25 s, and once for over a minute.

**Cause.** The router took any `Unavailable` read as a sign that its range had moved, and retired the way. The client's own overload had that error.

**Fix.** A read that the client or its node turns away is `Overloaded`, which says nothing of a way. See [waiting-requests](../network/waiting-requests.md).

**Test.** `a_shed_read_keeps_no_commit_back`. `testing/stress/shed_reads.py` failed before the fix and holds, one run each.

**Cost.** A Rust program that retries `Unavailable` reads must add `Overloaded`.
