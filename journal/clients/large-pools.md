# What clients and nodes spend on a large pool

**The problem.** A client kept a connection to every partition that it had used, and asked each for its members once a second. While one partition was down it asked all the others for that one's groups,
and fetched the whole map several times a second. All three grow with partitions times clients.

## Options

| Question | Chosen | Also weighed |
|---|---|---|
| How an idle client hears of changes | It asks the four partitions that it found last. Each answer has a digest of the map, which is fetched only when that has changed | A held call. It is pinged once a second, so it sends as many packets, and a node looks at itself every 2 ms while any is held. **So a client still polls,** at a cost that no longer grows |
| Idle connections | Closed after 25 s, unless a stream holds them | Sooner. A crowded leader is asked only every 20 s, and each question would need a handshake |
| Who looks for a lost group | Above eight partitions, one node asks them all, once a second for all its callers. The client asks those that claim the group, and if none does, one silent partition a second | The catalogue's hints, which are up to 10 s old. Asking all when over half are silent, which was built first and is traced below |

**A wrong guess.** A search at first trusted a digest for good. Behind a balancer the map may come from another node than the digest did, and a test with an old map found that.

## Figures

`python3 testing/pool crowd --replicas 1`: 60 partitions and 50 clients that each use all of them, on four shared cores. One run each.

| | Sockets before, after | Clients' cores | Packets a second, of which the nodes' own are 2,200 to 2,500 |
|---|---|---|---|
| Idle | 3,147, 200 | 0.42, 0.05 | 20,800, 2,400 |
| All wait for a partition that is down | 3,100, 420 | 1.35, 0.39 | 36,200, 4,500 |

The clients' memory stayed at 10 MiB each after their connections had closed. Why was not traced.

## 300 partitions and 1,000 clients: not shown

On four cores, 300 lone partitions could not be founded. A profile gave about a third of all CPU to copies of the cluster's map, which a node made for each look at it. It now shares one. That gain was not timed by itself.

With that, `crowd --partitions 300 --clients 1000 --groups-each 40 --at-once 25` ran once on 32 cores, with three copies. The pool was founded, and then **clients' first commits ran out of their 60 s.**
The machine averaged 25 busy cores, and an idle node takes about 17 millicores, or 15 cores for these 900. Only the end of the output was kept, so how many clients had connected is not known.
The errors show that those clients had heard from most partitions, so they had fallen back on asking all. The guess is that a node's survey misses its 500 ms on a full machine, and that the fallback then keeps it full.

## The trace

Thirty partitions of three on three shared cores show it, since those are as full as 32 are with 300: `crowd --partitions 30 --clients 50 --groups-each 4 --at-once 25`. The script now gives the most sockets of a new client.
**Clients of four groups each held 93, one for every node.** No timeout was reproduced at that size. By reading, a slow machine set off three things, and each made it slower:

| What asked everyone | When | Now |
|---|---|---|
| The seeker | A survey failed, or over half were silent | One partition a second, after 2 s, and none once a holder is known. Eight if the node is of 0.5.0 |
| A search for a leader | No node answered for 1 s. It then dialled another every 10 ms | No more of the cluster while 12 have yet to answer |
| A fetch of the map | The same, from its first 10 ms, and each would send the whole map | The same |

With its seeds gone, a client now asks the first few nodes of the map for a survey, since asking all no longer covers that. A seeker wakes every 50 ms in place of 5, unless a request comes. A timeout names only partitions that were asked.

| One run each, under unlike loads from other work | Most sockets of a new client | Seconds for 25 to begin | Sockets while all wait for a dead partition |
|---|---|---|---|
| `4c06cdf3` | 93, 93 | 5.5, 7.7 | 4,501 |
| Eight a second on the chance | 79, 93 | 6.6, 12.5 | 4,509 |
| One a second (chosen) | 84, 39 | 30.6, 15.8 | 4,031 |

**These runs show no clear gain, and all miss the script's bounds.** In each, the nodes took 2.7 to 3.0 of the three cores before any client came, so surveys kept failing. A connection lasts 25 s, and so one a second still reaches most of 30 partitions.
What has changed is the bound: some 25 partitions for a blind client, however large the pool. That is known from the code and its unit test, and not from a run. The first try, of eight a second, was a wrong guess at how blind a full machine is.

**The cost.** If a group's old partition is dead, and the surveying node cannot reach its new one either, the client may need a second for each silent partition to find it.

## 3,000 partitions

`cargo test -p shardroot-client learning_a_large_pool -- --ignored --nocapture` has one client learn a whole pool, with no network. These are from the unoptimized test build, and no node or catalogue was simulated.

| Partitions | On their nodes | On their ranges |
|---|---|---|
| 300 | 49 ms | 11 ms |
| 3,000 | 4.4 s | 1.0 s |

**That is the first limit that was found:** a client's start grows with the square of the pool. `Known` copies all that it knows after each new partition, for a forked child to read, and the seeker goes through all its hints for each answer.
By reading, the next is that each change sends every client the whole map.

## Left to do

- Run the 300 again. No machine was free for it after this change.
- Let a node's survey keep the answers that come after its 500 ms, so that a slow pool does not look silent.
- Give `Known` a persistent map, and send only the placements that have changed.
