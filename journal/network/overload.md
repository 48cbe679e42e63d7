# Refusing what an overload cannot serve

An overloaded node only pushed back. Commits queued in the client (64 MiB), in HTTP/2's window and in the node (64 MiB), so waits
grew to 16 or 20 s, and a partition that fell behind stayed there for minutes.

## Who refuses

| Option | |
|---|---|
| The node refuses a message that has waited | Not built. It must decode and judge each commit to say *refused*, so refusals take the core that is short. It cannot tell a bulk loader from a flood, and 0.1.0's loaders would start to fail |
| A deadline on each commit | Not built. Any deadline short enough to help refuses the tail of a burst, a failover's backlog, and a deep pipeline |
| The client refuses what it has not sent (chosen) | It costs the node nothing, and a commit that was never sent can never apply. It sees its own caller, so it can tell the cases apart |

The wait alone does not tell them apart. The backlog's growth does: a burst ends, an outage has no answers, and a pipeline stops at its
depth. So an overload is eight more quarter-seconds in which the backlog set a record, in count and in bytes, than ones in which it did
not. A client that has called `ready` is never shed. That is what 0.1.0 told loaders to do, and it leaves no race between `ready` and the commit.

## Measured

Three copies pinned to one core each, on a memory file system, with the standard load on four clients for 14 s. The peak is 110,000
to 120,000 commits/s in a store's first eight seconds, and 70,000 to 90,000 once it flushes. These are single runs, and the waits are of saved commits.

| Offered a second | Saved a second | Shedding began after | Longest wait, ms | Later seconds' p50 | Their p99 | The three nodes' memory, GB |
|---|---|---|---|---|---|---|
| The peak, closed loop | 99,000 | | 295 | | | 2.59 |
| 165,000 | 105,000 | 4 to 5 s | 1,991 | 191–303 | 281–379 | 2.59 |
| 220,000 | 112,000 | 2 to 3 s | 1,540 | 191–317 | 279–451 | 2.63 |
| 440,000 | 113,000 | 2 to 3 s | 1,843 | 193–297 | 270–446 | 2.62 |

When the load stopped, what was left drained in about 0.3 s. `crowd`'s bursts of eight times 25,000/s had no refusal on one core.

Reads needed nothing more on the node. Beside a flood of reads from another process, 25,000 commits/s kept a p99 of 15 to 17 ms. At 70,000/s commits
were 0.7 s late but none was refused, and it was reads that fell, from 190,000 a second to 55,000.

## What went wrong first

- **The limit was the most that any quarter-second had saved.** It only rose, and waits settled at 0.8 to 1.5 s. It now follows an average,
  with a floor so that a slow disk cannot talk it down to nothing.
- **A wait of one second was enough.** On slow one-core machines, 25,000 commits were then refused in a slowdown that was 1.1 s deep. Earlier
  in that run the partition had made up as much unaided. It is now two seconds, or a queue that stays full.
- **The node was unfair,** which we took for a fault of the limit. Of four equal clients, one got 24,000 answers in a quarter-second and another
  2,000, and then the other way round, so no backlog grew steadily. A stream's task ran for as long as it had messages, and the sockets were not polled
  meanwhile. It now yields after 128 KiB, and the four mostly stay within a tenth of each other.

## Left as it is

Python's client, 0.1.0's and bare gRPC streams are still only pushed back. One of those, or a loader, can keep the node's queue full, and the clients
that shed then get less than their share. A program that never calls `ready`, and takes over two seconds to fill a pipeline that is over two seconds deep,
looks like an overload until it is full.
