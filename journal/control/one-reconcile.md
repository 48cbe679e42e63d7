# One reconcile for a whole pool

**Problem.** After a restore each partition reconciled by itself. A revival lists every store and writes its leap to every store, one after another, and rivals undo each other's leaps. So 16 partitions took 18 to 34 s, and a takeover of a region could not be quick. The target was 100 partitions in 10 s.

## Who does it

| Option | Verdict |
|---|---|
| The catalogue's leader, asked by a new call | Not built. A catalogue of 0.5.0 would not know the call, and the simulation of groups answers each call at once |
| The catalogue's leader, from its listings | Not built. They cannot tell a stale store from a move's pause, or from positions that are lost for good |
| The lowest stale partition | Not built. Each would survey all the others to find that out |
| **A turn, which is a record in the catalogue** | Chosen. Its holder renews it each second, and decides all that is stale anywhere. The holds still give the safety |

A reconcile that revives nothing takes no turn, so a partition that is down holds it up no more than before. A store whose hold has the turn's token waits for as long as that is renewed, where it used to take over after 3 to 6 s.

Each step now calls all stores at once. Neighbouring copies share one question about their numbers, which was 64 calls a partition, and parts are no longer compared in pairs. The gain of each of these alone was not measured.

## Figures

`testing/pool restore`, with 256 shards, on tmpfs. All nodes shared three cores of a busy machine. One run each, of release builds.

| Partitions and copies | The restore itself | Then, until every range serves |
|---|---|---|
| 16 of one, before | 1.7 s | 23.4 s |
| 16 of one | 1.4 s | 0.9 s |
| 32 of three | 17.5 s | 8.1 s |
| 100 of one | Failed | |

**The target was not shown.** With 103 nodes on three cores the catalogue was starved, kept losing its leader, and the restore gave up. A profile of an earlier try showed each call copying the cluster's map at both ends, which has since been mended. Another showed lone nodes' recalls, in which each asks every other partition until all its ranges serve. That is a lead, and was not traced. Run `testing/pool restore --replicas 3` on 32 cores next.
