# What a lone request costs its client, above the transport

## The problem

An application server sends 25 commits and 125 reads a second to each partition, so nearly every request travels alone. The client was built for thousands in flight, and paid for each lone one what it meant to pay for a batch.

The figures here are from a shared 32-core Xeon virtual machine, whose load was 30 to 125, with no LTO. The same build differs by a third between runs there, so builds ran side by side or in turn. They are µs of CPU for a request, with `bench --workload customer --groups 1000 --follower-reads`.
[thousand-clients](../commits/thousand-clients.md) has the quiet machine's, and the floor.

A first profile of 0.6.0, with 100 clients at 6,000 requests a second, had no hot spot. In percent of 90 µs:

| | The kernel | h2, hyper and tonic | tokio | Timers and clocks | The client | Codecs, allocator and copies | The load's making |
|---|---|---|---|---|---|---|---|
| The runtime's thread | 33 | 12 | 9 | 3 | 6 | 9 | 1 |
| The caller's thread | 12 | | 1 | 1 | 3 | 8 | 4 |

Reading showed three wakeups of a lane's task for each request: to send it, to take its answer, and a tick 3 ms later that found nothing to do. Each turn of its `select!` polled the call, the inbox, a channel and two timers anew, which made about seven polls of h2.

## What was done

**One poll, and no tick for a quick answer** (`lane/stream.rs`). The tick is set when the first request comes, and taken off the wheel when the last has gone. The first is due after 10 ms for reads, since no hedge is sooner, and after 25 for commits. A call that has had nothing is not asked again in that wakeup.
The inbox wakes the task directly, and two lists take turns in it. Waiters for room are told only when the queue was full.

Two other timers were weighed and not built. One that is left running fires for most requests, since they come 16 ms apart. One tick for all of a client's lanes suits a server with 300 partitions, but would wake a small client 300 times a second.

**Ticks back off.** A lane whose reads waited used to tick every 3 ms. In an outage, 2,000 such lanes tick four times as often as they would have sent. Now the pause is a quarter of the oldest read's wait, up to 25 ms.

**Empty queues start from their front,** so a lone request does not go round the cold memory that one burst has left. A batch of reads starts with room for its first.

| Each row has those above it | 100 clients, 15,000 requests/s, two runs | `apply`, 150/s | The gateway, 150/s |
|---|---|---|---|
| `eedb0c75` | 47.3, 50.2 | 301, 314 | 343, 322 |
| One poll | 44.6, 48.3 | 259, 283 | 301, 287 |
| [Direct calls](../../docs/reference/direct-calls.md), and [new hedges](crowds-of-readers.md) | 39.6, 40.4 | | |
| Queues from their front | 47.1, 38.3 | 224, 228 | 256, 238 |

So the one poll gains 5% where a thread is busy, and 10 to 14% where each tick woke an idle one. The last row's own gain is below this machine's noise. Python's blocking client, with no follower reads and so a tick of 25 ms, gained 1 to 3% from the one poll: 337 and 263 against 346 and 266.

Callers that pipeline lost nothing. Two clients at 30,000 requests a second took 9.3 and 10.0, against 10.3 and 10.6 beside them. One at the peak took 8.6 and 8.8, against 8.9 and 9.3.

**Wrong guess: the tick was a third of the wakeups, so it would be a third of the cost.** Timers fire on whole milliseconds, so on a thread with a hundred clients they share their wakeups.

## What stands in the way

With direct calls, at 9,000 requests a second, the kernel has 56% of 57 µs, and three fifths of that is waking threads and switching to them. At 45,000 a second, which is a real server's rate, a request costs 41, with 0.13 wakeups. The kernel then has 48%, of which nearly half wakes the node, over loopback.
All of the client's own functions have 13% there, its timers 4 and the allocator 7. They are cache misses on a dozen small objects, none over 1.7%. Flattening the router and the lanes might save 3 µs, and was not done.

Two ways to wake less were built. They are in [client-wakeups.patch](../patches/client-wakeups.patch).

| | This machine, side by side with the chosen build |
|---|---|
| A thread outside the runtime polls an idle stream itself, and so sends its own read | 40.4, 25.1, 36.3, 43.7, against 32.7, 26.6, 33.4, 41.2 |
| The runtime's threads sleep out a turn of 300 µs, as a node's do | 33.8 against 41.2. In turn: 33.1 and 30.5, against 47.1 and 38.3 |

On the quiet machine, at 25,000 commits/s from 1,000 clients in ten processes, with single runs of the two:

| | A client's µs for a request | Commits' median; the median second's p99, ms |
|---|---|---|
| The floor, which encodes and checks nothing | 21 | 2.8; 3.6 |
| `eedb0c75`, whose slow nodes let requests share messages | 68–71 | 15–25; its p99 is 264–317 |
| **Chosen** | **50–55** | 4.7–4.9; 7.2–8.3 |
| From the caller's thread | 52 | 4.6; 6.8 |
| Turns | 42 | 5.4; 8.4 |
| Both | 46 | 5.7; 10.0 |

**So the cost fell by a quarter, and the aim was a half.** That would be 35 µs, and the kernel alone has 61% of the runtime's thread. A quarter of the old cost is below the floor.

**Sending from the caller's thread** only moved the cost there. It would also put a system call on Node.js's loop and under Python's lock, and split each burst of reads in two.

**Turns** save a fifth, and add 0.7 ms to the median, where the main job holds by about 1 ms. They are the runtime's policy, so a Rust program would not get them from the library, and at a real server's rate there are few wakeups left to save. They would mostly have improved our own benchmark.
