# 1175. Catalogues outage stops a growing node

Status: fixed
Found by: the tester of the tables and growth

**Promise.** P145 ("the lone node keeps serving") and P156 (commits and reads never wait for the catalogue). failures.md excuses only a partition "that also lacks a member". Here all three run, and are in touch.

**Trigger.** The catalogue is down for over 70 s while the new nodes of `add-replicas` fetch, which takes hours for a real store. The script takes about 100 s, for the lease.

**Seen.** 3 of 3, and once on a plain partition: puts and gets fail, while both new nodes go on fetching from that very node. It says "a member that is away may have been forced to recover ... Start either". Control (same outage, no growth), 1 of 1, holds. Seen once: `add-replicas --abandon --timeout 6s` had not returned when my run was ended.

**Cause.** A node that fetches has closed its store and answers no heartbeat, so it renews no lease. The refill of an emptied disk, or a `replace`, should stop three copies likewise.

**Fix.** A node whose store is closed cannot be forced on, and it asks again on a connection only once it has the last answer. So each request proves that its store was closed after the source took the one before.
That time, on the source's own clock, stands for an echo, if the fetch began in no later term. A follower refuses to be the source once half of the lease has gone, so the fetch turns to the leader.

| Option | Why not |
|---|---|
| A sole voter needs no lease, or learners need not echo | A learner that is cut off can be forced on, and its wait relies on the lease |
| A request counts from when it comes | It may have been delayed for any time, and its node forced on since |
| Each request returns a reading of the source's clock | The order of a connection already gives that |

**Test.** `a_member_that_fetches_is_not_away_whichever_node_it_began_with`, `a_fetch_renews_no_lease_if_its_requests_are_old_or_of_a_later_term`, and `stuck/catalogues-outage-stops-a-growing-node`.

**Cost.** A fetch's first message has one more field. A fetch that has to turn to the leader begins a new round. One that makes no request for a minute still counts as away.
