# 1998. After a pause, the searches of 10,000 clients keep their leader slow for good

Status: fixed
Found by: the work on stalls, which ran again what an earlier round had left unsettled

**How it showed.** Three nodes shared two cores, at 80% busy, with 10,000 clients. After a pause of 1.5 s, packets rose from 22,000 to over 80,000 a second and stayed there, with waits of 1 to 2 s, in two runs of four.

**Cause.** A client got used to a slow leader only up to 400 ms. Beyond that each request looked for a successor at both followers, complained to them, and asked the leader again. That work kept the waits long.

**Fix.** That limit grows with the leader's connections, to 4 s at 10,000, and the memory of a false alarm to 30 s. Each false alarm renews it. See [crowds that suspect](../commits/crowds-that-suspect.md).

**Cost.** In a crowd of over 1,000 connections, a leader that goes silent soon after a slow spell is left later: after one and a half times that spell's waits, and 4 s at most.

**Test.** `a_crowds_client_searches_once_for_as_long_as_its_leader_is_slow` in `crates/client/src/pace.rs`. `stuck/crowd-never-recovers-from-a-pause all clients=10000 rate=3600 cores=2` shows it whole, but needs four cores of the right speed, so CI does not run it.
