# How a gateway shares its room

Bugs [1826](../bugs/1826-many-snapshots-pass-the-gateways-memory.md) and [1892](../bugs/1892-commits-that-wait-fill-a-gateways-memory.md) had one shape. Something lasted, and held memory that either was not counted, or was all that others had.

## Snapshots

900 snapshots took a gateway of 256 MiB to 492 and 578. Each had a window of 2 MiB and its chunks, which were counted only once its caller was slow.

| Option | Verdict |
|---|---|
| Count each chunk, and end a feed that finds no room | On paper, all 900 would end and start again for ever, since a snapshot cannot be resumed |
| Have each chunk wait for room | On paper, every feed would still hold its lines, which pass the room by themselves |
| Let whole snapshots take turns, and count the window and each chunk | Built. The peak was 162 MiB |

**The first form was wrong in three ways,** which a tester found within half an hour ([2009](../bugs/2009-dead-partitions-snapshots-take-a-gateways-turns.md), [2015](../bugs/2015-waiting-snapshots-poll-every-partition.md)).
We had reasoned that a dead partition fails before its dump is asked for. One that dies while its feeds wait does not, and those then held every turn.
An opening kept its room after it had given its turn back. And a feed that waited took that for lost positions, and asked every partition.
Now one partition has at most half of the turns, and room is taken after the first answer. The peak is 137 MiB.

## Commits

Commits for a dead partition hold their room until they time out.

| Option | Verdict |
|---|---|
| Drop a commit whose caller has gone | Callers that wait would still fill the room |
| Bound each of the client's queues by `--memory` | A partition has many ranges, and each has a queue |
| Let a queue grow only while it holds less than is free | Built. With N stuck queues, one part in N + 1 stays free, and nobody need know which are stuck |

Only the last was built, so the others have no figures.
