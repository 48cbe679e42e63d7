# Measuring with a thousand clients

Every application server calls every partition, so a partition's requests come one at a time, on thousands of connections. Our headlines came from four to nine clients, which gather many requests into a message.
This entry has the benchmark that replaced those, the least that such a request can cost, and where the time goes.

Unless it says otherwise, a run is `testing/production 4:customer:25000` with 1,000 clients, on a 32-core AMD EPYC virtual machine that ran nothing else, with thin LTO. No answer was wrong. Waits are in ms.

## The generator

| It had | What that did | It now has |
|---|---|---|
| All clients in one process | Its queues were part of each wait | Ten processes or more. Each takes a `--part` of the rate, the conversations and the clients |
| A p99 for each process | Those cannot be merged | Each second's histograms, or each tenth's under a fault, whose counts are added |
| A second generator after five seconds | It dialled 1,000 more clients during the first five, and started late with no word if that took long | One generator. A late start is an error |
| New clients for each of its three phases, one after another | See below | One set, opened 16 at a time |
| 256 empty commits to connect a client, and no read | A run began with 256,000 commits, and still dialled its followers in the first second | One empty commit for each partition, and a read at each follower. Both are repeated every two seconds until the start |
| Clients that took turns | Each one's requests were evenly spaced | A client drawn for each request, so each has a Poisson process of its own |
| A room for each process | `crowd`'s one live channel would have become ten | Parts share a room |

**Why three of twenty generators once did not end.** After the timed part, a generator reads some keys back. For that it opened all of its clients anew, one at a time, and gave each up to 5 s to get its 256 commits through a partition that the other generators still filled.
So 100 clients could take 500 s. Those runs were not kept, so this is the cause that we could show, and not one that we saw there. With a lone node paused just before a run's end, the old generator ended after 106 s with 6 clients and 226 s with 30. The new one takes 66 s with either, which is two timeouts and one question about the node's CPU.

**The first seconds** of a run now have a new store, new processes and a machine that was idle. They have no dialling, search or new stream. So the benchmark does not show what 1,000 clients that start at once cost.

**It is still an open loop.** A wait counts from when the request was due, and a client may have several requests in flight. A generator's thread sleeps at least 250 µs between its looks at the clock, which counts against us. In that time it has about four requests for its 100 clients, so hardly any two share a message.

## The floor

`testing/floor` has the same callers: the generator's threads and histograms, and a connection from each client to each copy. A request is fixed bytes on plain TCP, with one receive and one send at each end.
A thread takes a turn at most every 500 µs, and all of a turn's reads share one round trip to the leader. Nothing is looked up, encoded or checked. These are single runs of 10 or 15 s, with 20 generators and two threads at a follower.

| The floor | Commits' p50, p99 | Reads' | A follower's µs for a read | The leader's for a commit | A client's for a request |
|---|---|---|---|---|---|
| **25,000/s** | 2.8, 3.4 | 1.5, 2.2 | **21.8** | 23.2 | **29.5** |
| With no pause between turns | 2.2, 3.2 | 0.5, 4.5 | 27.0 | 28.3 | 30.7 |
| 3,000 clients | 2.8, 3.8 | 1.5, 3.5 | 23.0 | 25.2 | 30.4 |
| 50,000/s, which fills both threads | 4.9, 42 | 10, 45 | 15.8 | 18.7 | 22.0 |

**Wrong guess: one receive and one send cost 5 to 8 µs.** They cost 22 here. In a profile on another machine, 90% of that thread was the kernel's. On loopback a send also runs the other end's receive and wakes its thread, and each of 3,000 sockets is cold by the time that it is used again.
So the target of 15 µs for a lone read is under this machine's floor. A figure under the floor only shows that requests have begun to share messages, as they do once a thread is full.

## Where the time went at the start

The build is `eedb0c75`, under its own client in 20 processes, for 40 s. One partition has one end, so each phase has its typical request and its slowest hundredth.

| | Ours | The limit, which is the floor |
|---|---|---|
| A commit's median and p99 | 27, 340 | 2.8, 3.4 |
| A read's | 131, 221 | 1.5, 2.2 |
| A commit's mean inside the leader: the queue, order, write, record, sync, and then a follower | 0.7, 0.3, 0.4, 0.1, 1.4, 0.7 | |
| … the buckets of their p99s | 4, 4, 4, 1, 4, 4 | |
| A read's mean inside a follower: gathering, its barrier, the queue and the answer | 0.4, **33**, 0.01, 0.02 | |
| The leader's µs for a commit and five reads, and a follower's | 127, 117 | 42, 62 |
| Their cores are busy | 80%, 74% | 26%, 38% |
| The leader's µs running + waiting for a core: **callers, of the 80 that two threads have** | **74.7** + 4.3 | 23.2 + 2.1 |
| … the network's thread; commit threads | 22.6 + 4.8; 18.4 + 10.3 | 18.5 + 12.9 for all the rest |
| … syncs and the helper; reads from the disk's threads and background work | 6.8 + 5.8; 4.3 + 11.8 | |
| A follower's: **callers, of 80** | **79.8** + 0.4 | 54.7 + 1.2 |
| … the network's thread; commit threads | 13.3 + 4.0; 11.9 + 6.3 | 7.5 + 4.2 for all the rest |
| … syncs and the helper; the others | 6.6 + 4.5; 4.2 + 11.7 | |
| A client's µs for a request: its own thread; the one that makes and submits it | 67; 23 | 11; 18 |

**Why the last were last.** They waited for a callers' thread. A follower's two never sleep, while a core is idle. A read's wait for its barrier includes its wait for that thread's next look at it. The stages of a commit add up to 3.6 ms of its median of 27.
The followers are so slow that clients send reads to the leader, whose two threads then fill too. Half the rate fills them as well: at 12,500/s a read costs 62 µs, since fewer share a message, and the p99 was 186.

These are 6 s of `perf` in another run, by `testing/production/layers.py`, in percent of each thread's time. A function counts with all that was inlined into it.

| | The kernel | tokio and futures | h2, hyper and tonic | Our code | The store | The allocator and copies | The rest |
|---|---|---|---|---|---|---|---|
| A follower's callers | 37 | 15 | 11 | 13 | 7 | 7 | 10 |
| The leader's callers | 34 | 15 | 11 | 14 | 4 | 8 | 13 |
| A client's own thread | 37 | 17 | 19 | 14 | | 5 | 8 |
| The thread that makes and submits | 34 | 3 | 1 | 31 | | 15 | 16 |

At a node the largest function is the kernel's waking of another core, with 7 to 9%. None of ours has 3%.

## Is it the generator that we measure?

- With the floor's nodes, the same threads and clocks give a p99 of 3.4 ms. So they add under 1 ms.
- Under `eedb0c75` the generators' 20 cores were 63 to 68% busy, and 0.9 to 1.2 ms late at p99. With 3,000 clients or 50,000/s they were 86 to 93% busy and 3 to 4 ms late, so those runs are marked.
- **Making a request and checking its answer is cheap already.** With few clients, that thread takes 6.2 µs for a request, with the client's `submit`. Its other 17 µs among 1,000 clients are for waking itself and the client's thread, and for cold memory. So we left the making alone.
- **The number of processes does matter.** On `41dc9a44`, ten took 66 µs for a request where twenty took 85, and the follower 41 for a read in place of 44. A thread that is mostly idle has to be woken for each answer.
  An application server makes 45,000 requests a second, so ten processes of 15,000 are nearer to it. Ten is now the default for this row, and a run is marked if any thread of theirs is 90% busy.

## Step by step

Each row is the whole of a build, under its own client. The first two had 20 generators and the others ten, on another machine of that kind.

| | Seconds | Commits' p99 | Reads' p99 | A follower's µs a commit | … in its callers' threads, for a read | A client's µs |
|---|---|---|---|---|---|---|
| `eedb0c75` | 40, 30, 30 | 340, 334, 401† | 221, 203, 236† | 117–120 | 32 | 90–95 |
| `41dc9a44`: callers on all four cores, in rounds | 40, 30, 30 | 29, 41, 47 | 49, 59, 86 | 146–152 | 44 | 84–86 |
| `eedb0c75` again | 20 each | 297, 303, 313 | 173, 168, 171 | 118 | 32 | 68–71 |
| 0.6.0 | 20 each | 317, 297, 264 | 175, 172, 163 | 118 | 32 | 69–70 |
| The nodes of `0979e21d`, under 0.6.0's client, and so with no direct calls | 15 | 13.6 | 32 | 137 | 40 | 67 |
| **`0979e21d`** | 40, 15, 30 | 9.5†, 8.5, 9.4 | 10.6†, 10.0, 9.6 | 120–125 | 34–35 | 50–55 |
| The floor | 12 | 3.6 | 1.8 | 70 | 24 | 21 |

† The generators were late, or the host withheld cores.

**The CPU for a read rose as the waits fell.** The first build's 32 µs are not those of a lone read: its threads were full, so reads queued and shared messages. At 12,500/s, where fewer do, it took 62.

These switches were timed on `0979e21d`, in single runs of 15 s. The same build with none had a median second's p99 of 7.2 to 8.3, so only the longer turn and the client's turns are beyond the noise.

| | Median | p99, and the median second's | Reads' p99 | A follower's µs a read | A client's µs |
|---|---|---|---|---|---|
| A node's turns last 600 µs, and not 300† | 5.3 | 10.6, 8.3 | 11.6 | 34 | 54 |
| … and a commit's reply cuts the pause short† | 5.4 | 15.3, 8.4 | 19.5 | 33 | 56 |
| No turns | 4.6 | 9.3, 8.0 | 10.6 | 35 | 56 |
| Three threads for callers, and not four† | 4.7 | 11.5, 7.6 | 12.5 | 33 | 51 |
| Crowded callers' threads keep their short slices | 4.6 | 9.2, 6.8 | 9.5 | 33 | 45 |
| A client sends a lone read from its caller's thread | 4.6 | 9.4, 6.8 | 11.1 | 35 | 52 |
| A client's threads work in turns of 300 µs | 5.4 | 9.3, 8.4 | 8.3 | 29 | 42 |
| Both of those† | 5.7 | 10.9, 10.0 | 9.8 | 30 | 46 |

The client's turns lower the node's figure because on loopback the node pays for waking the client. So about 5 µs of a follower's 35, and probably of the floor's 24, would be the client machine's on a real network.

## Where the time goes now

These are single runs with ten generators, on two machines. The stages and threads of `db197f14` were taken only in its run whose host withheld 6%, so they stand beside those of `0979e21d`, whose host withheld 0.4%.
Its two quiet runs of 120 s had medians of 4.6 and 4.5, p99s of 7.7 and 7.4, and reads' p99s of 9.1 and 8.6, on 106 and 123 µs a commit. That is 1.6 times the floor's median, and 2.2 times its p99.

| | `0979e21d`, 40 s | `db197f14`, 120 s, withheld | The floor |
|---|---|---|---|
| A commit's median and p99 | 4.9, 9.5 | 6.2, 29.6 | 2.8, 3.4 |
| A read's | 3.8, 10.6 | 7.2, 46.8 | 1.3, 1.8 |
| A commit's mean inside the leader: the queue, order, write, record, sync, and then a follower | 0.7, 0.3, 0.5, 0.1, 1.5, 0.9 | 0.8, 0.4, 0.6, 0.1, 1.7, 1.5 | |
| A read's mean inside a follower: gathering, its barrier, the queue and the answer | 0.1, 2.5, 0.02, 0.1 | 0.8, 4.3, 0.5, 0.3 | |
| The leader's µs for a commit and five reads, and a follower's | 110, 124 | 113, 124 | 46, 67 |
| Their cores are busy | 68%, 77% | 68%, 76% | 29%, 42% |
| The leader's µs running + waiting for a core: callers | 60 + 33 | 59 + 43 | 21 + 3 |
| … the network's thread; commit threads; syncs and the helper | 19 + 6; 20 + 9; 8 + 6 | 17 + 8; 22 + 14; 8 + 9 | 24 + 21 in all |
| A follower's: callers | 87 + 31 | 85 + 45 | 58 + 8 |
| … the network's thread; commit threads; syncs and the helper | 11 + 8; 14 + 13; 8 + 8 | 10 + 9; 14 + 17; 7 + 10 | 9 + 10 in all |
| A client's µs for a request: its own thread; the one that makes and submits it | 38; 17 | 40; 18 | 8; 13 |

| Percent of a thread's time | The kernel | tokio and futures | h2, hyper and tonic | Our code | The store | The allocator and copies | The rest |
|---|---|---|---|---|---|---|---|
| A follower's callers, `db197f14` | 60 | 7 | 1 | 13 | 5 | 6 | 8 |
| The leader's callers, `db197f14` | 52 | 6 | 3 | 15 | 4 | 8 | 12 |
| A client's own thread, `0979e21d` | 61 | 10 | 3 | 15 | | 4 | 7 |

**Why the last are last.** The first second has a p99 of about 30 ms, which is most of the slowest hundredth in a short run. After that, threads wait for a core on nodes that are three quarters busy.
So there is little slack. In the withheld run, the seconds' p99 was 7 to 10 for the first 18 s, and mostly 11 to 35 after. We did not record when the host took its share, and the two quiet runs had no such turn.

## What stands in the way

- **A lone read is within 1.5 times the floor, and 15 µs is under the floor.** Of its 34 µs, 21 are the kernel's, and 5.5 of those wake the client. Only fewer packets could reach 15.
- **A client takes 50 µs, against 0.6.0's 70 and the floor's 21.** Half would be 35. About 5 make the load, and [the rest is mostly waking and sending](../clients/lone-requests.md#what-stands-in-the-way).
- **At 50,000/s a follower has 80 µs for a commit.** The floor's callers alone take 54 of them, and our threads other than the callers 22. Ours carry the rate only because reads bunch, at a median wait of 16 to 22 ms.
  The floor itself was never seen to hold it: one run had only two threads, and in two the host withheld 1.2 and 41%.
- **Two copies are too full.** After a kill, the slow second has a p99 of 86 to 139, and the following ones mostly 11 to 20, with both copies 78 to 84% busy over the whole run. The failover is quick, and what is missing is capacity.
- **3,000 clients** cost a follower 8% more for a read, which takes it to 81 to 83% busy, and their first five seconds have a p99 of 28 to 41.
- **A host that withholds a third of the cores overloads two-core copies.** `archive` with few clients then had 0.6 and 1.1 million requests refused, in the one pair of runs that met that.
