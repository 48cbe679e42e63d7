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

**What keeping a stream costs.** A commit on it is *sent*, so if its whole partition has gone silent it ends as unknown, where a search would have left it refused.
The first commit after a silent leader's replacement waits 100 ms for the successor, where a search widened after 10.
A store cannot judge a `since` that is 32,768 names behind, so a stream that has rested for ten minutes is replaced at its next use.
