# A client that makes no storm

**The problem.** A pool of 300 partitions collapsed under 2,000 commits a second from 248 clients. A commit that waited 100 ms began a search that went on for 10 s,
and dialled all members, all seeds and another partition. Its packets made the next commit wait. And a working client sent 111 segments for each commit, since it let go of
a stream after 5 s and of a connection after 25, but came back to each partition only once in 37.

## Decisions

| Question | Chosen | Also weighed, by reasoning unless a figure is given |
|---|---|---|
| When a search for a successor ends | With the silence that began it | Lingering, as before. It was there so that a slow leader's clients would not ask anew at each request. With neither, a follower carried 5,533 bytes in `a_slow_leader_does_not_make_its_clients_poll_the_others`, which allows about 1,950. So the wait now learns from false alarms |
| How far false alarms stretch the wait | 1.5 times the longest of the last 10 s: up to 400 ms at that partition, and 200 at the others | 400 at all, which was built first on the belief that an election takes 500 ms. It takes 250 |
| What a round trip is | The median of the last answers to `Locate` from five different nodes | A moving mean. One paused node would then slow the next failover |
| The budget | 20 questions a second and 64 in hand. An answer gives its cost back, and addresses that fail must leave half | A plain rate: a client that loses 100 leaders at once would need seconds. A limit on calls in flight, as before: a refusal frees its place at once, which was bug 1818 |
| Many searches for one dead address | One asks, and the others share its failure. A task holds its turn, for 500 ms at most | The caller holding it, which was built first. One that is slow to read a feed would have stopped all searches |
| A client that stood still | Each wait is four sleeps, or a sum of ticks, so a stall counts as one | A thread that watches the clock. It would wake an idle process |
| Complaints | After four prompt answers in a row from a follower that names the silent leader, and four more for each late one | One prompt answer. With 30% lost each way, half of all are |
| Polls of the members | A second's pause for each eight nodes in the map, up to 20 | A held call. A node of 0.6.0 wakes every 2 ms for one, and it gives no new `seq` |
| Idle connections and streams | Kept while the client is in use, within a third of the descriptors | By the cap alone. An idle client is promised to keep four |

A search asks a seed while a member names a leader in one case: after a second, once, and only a seed that is no known node. It may be a tunnel to that leader.

## Figures

[crowds.py](../probes/crowds.py) counts the segments of the clients' connections, both ways. These are single runs on four cores of a busy machine, and *old* is eedb0c75 for nodes and clients.
Clients first used every partition. The transport's own change, which ended the pings, is in the last two columns of both tables.

| Segments for each commit | Old | Streams kept, with the old pings | Kept, no pings | And a `Locate` after a pause (chosen) |
|---|---|---|---|---|
| 100 lone partitions, 10 clients, 2 commits/s each | 48.2 | | 4.0 | **9.0** |
| 24 of three copies, 12 clients, 0.6 commits/s each | 81.1 | 107.6 | 7.3 | 12.9 |

The second row has more polls for each commit. A client's first commit at a partition still takes about 28, with its dial, so a new client of 300 partitions needs minutes to come down.

| Dials in that second pool, with repeated SYNs | Old | Kept, no pings | Chosen |
|---|---|---|---|
| 40 s at rest | 77 | 0 | 0 |
| The clients stand still for 5 s | 58 | 0 | 0 |
| They lose all packets for 4 s | 655 | 408 | 353 |
| A zone falls silent | 231 | 72 | 97 |

No commit failed in any of those. With streams still closed after 5 s, the budget and the waits by themselves ended the storm of bug 1766: 374 packets a second before the cut, and 332 after.

[failover.py](../probes/failover.py) runs an old and a new client through the same failovers. Their longest waits, in ms:

| The leader is | Old | New |
|---|---|---|
| Killed | 37, 45, 32, 8, 32 | 31, 52, 32, 12, 33 |
| Paused | 270, 254, 253, 259, 260 | 269, 259, 254, 258, 259 |

## What failed, and what it costs

- **Sending at once after a pause.** It took 4 segments, but a commit that was sent to a silent partition can go to no other: bug 1950. So a commit that follows five idle seconds waits for a `Locate`. Reads do not. A ping might do for two or three segments less, but passes no proxy and gives no `seq`.
- **Nested waits made each call's future so large** that one test overflowed its stack. The search, the complaint and each question are now boxed.
- The first commit after a silent leader's replacement waits 100 ms for the successor, where a search widened after 10. In the ten seconds after a zone fell silent, the median wait was 108 ms against 15.
- A read of a moved group, sent after a pause to an old partition that has fallen silent, waits for a ping to fail: by reading, about 6 s in place of 2.
- A killed zone closes every connection that was kept to it, at two or three segments each. With 1,000 clients of 300 partitions on four full machines, each client had about 1,200 packets then, and commits waited up to 9 s. None failed. That the closes explain most of it is an estimate.
