# A standby region

**The problem.** A lost region meant a restore: up to 15 minutes of commits were gone, and everything had to be copied before anything served.

| Option | Result |
|---|---|
| A second cluster that follows | Not built. One stream, but a second replicator, catalogue and owner of backups. Every switch is a restore |
| Archived logs, and a warm restore | Not built. Seconds behind, with no fence and no way back |
| Three voters in three regions | Needs no code, and loses nothing. Every commit waits for another region |
| Five voters | As slow, and a vote cast before a restart can lose a commit |
| **Three far learners, which get only saved entries** | Chosen. Roots, repairs, ages, receipts, purges and `Secured` already cover members. Each byte crosses the link three times |

A model of the fences, moves and letters visited 624,286 states first, and a prototype of 49 lines followed at a lag of 65 ms.

## Choices on the way

| Question | Choice, and why |
|---|---|
| Where the order lives | In the map that nodes pass round, with a serial. The plan had a record in the catalogue, but a recreated catalogue would forget it, and every leader would have to poll it. Each log notes the last serial that it obeyed, so a leader with an old map undoes nothing |
| A flag in each seat, or a set | A set in the membership. Seats are encoded as at level 4, and a switch is then one complement |
| When entries go | Every 20 ms, in one message. Sent one batch at a time, three standbys would more than double the leader's messages |
| What `lag_ms` is | The age of the last time at which the standby is known to have had every saved commit. It rests on no shared clock, so it counts a whole round trip and the wait for a heartbeat. The newest entry there is younger |
| Stale reads by default | No. They are not linearizable. In the far region one takes no round trip, where any other takes one or two |
| Who swaps last | The leader, so that leadership crosses once |

## Two targets that it misses

Home's p99 at 25,000 commits/s was 12.9, 9.2 and 10.0 ms without standbys, and 24.3, 11.3 and 11.7 with. The leader's CPU for a commit rose from 51 to 55 µs. A relay that crosses the link once was not tried.

In a switch at that rate, the client's queue filled. The cause is not traced. That client was 80 ms from its leader for a third of the run, so its window may be the limit, and not the switch.
