# 585. With thousands of clients, one pause of the leader becomes a lasting outage

Status: fixed
Found by: a tester of failures at peak

**How it showed.** Three nodes shared one core, at 82% busy, with 2,000 clients. After a pause of 300 ms, packets rose from 19,000 to 124,000 a second, and stayed there. A separate client got no answer at all 20 s later.

**Cause.** After 100 ms of silence each client polled every member for a new leader, every 2 to 16 ms. The polls kept answers later than 100 ms.

**Fix.** A node holds a `Locate` until it has news, and all of a client's suspicions share one search. See [held searches](../commits/held-searches.md).

Tests: `failover::a_slow_leader_does_not_make_its_clients_poll_the_others`, stuck/crowd-never-recovers-from-a-pause
