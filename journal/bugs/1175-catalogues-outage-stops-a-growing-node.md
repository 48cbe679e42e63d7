# 1175. Catalogues outage stops a growing node

Status: open
Found by: the tester of the tables and growth

**Promise.** P145 ("the lone node keeps serving") and P156 (commits and reads never wait for the catalogue). failures.md excuses only a partition "that also lacks a member". Here all three run, and are in touch.

**Trigger.** The catalogue is down for over 70 s while the new nodes of `add-replicas` fetch, which takes hours for a real store. The script takes about 100 s, for the lease.

**Seen.** 3 of 3, and once on a plain partition: puts and gets fail, while both new nodes go on fetching from that very node. It says "a member that is away may have been forced to recover ... Start either". Control (same outage, no growth), 1 of 1, holds. Seen once: `add-replicas --abandon --timeout 6s` had not returned when my run was ended.

**Cause, a guess from the manual and `life.rs`.** A node that fetches has closed its store and answers no heartbeat, so it renews no lease. The refill of an emptied disk, or a `replace`, should stop three copies likewise.

**Weighed, and not built.** By reading, `Leader::renew_lease` does need an echo from every member, learners too.

| Option | Why not |
|---|---|
| A sole voter needs no lease, or learners need not echo | A learner that is cut off can be forced on, and its wait relies on the lease |
| A fetch request counts as an echo | It may have been delayed for any time, and its node forced on since |
| Each fetch request returns a reading of the source's clock | The fix to try. It changes the fetch protocol, must pass through a follower that is the source, and needs the lease's simulations |

Expected to fail: stuck/catalogues-outage-stops-a-growing-node
