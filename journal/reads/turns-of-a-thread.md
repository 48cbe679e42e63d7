# A thousand callers' lone requests, above the transport

## The problem

With 1,000 clients, each message has one request. The two callers' threads of a four-core copy were full at 25,000 commits/s, while over a core was idle, and a follower's reads waited 21 ms for their barriers.
Each stream had a task that gathered its own reads, waited for its own barrier and prefetched for them alone, so all that was meant to be shared by a batch was paid by each read.

## Decision

- **A crowd gets a thread for each core.** The first half take connections until each has 32, so a few clients see what they did before. On two cores, placement leaves a crowd's sockets both.
- **A thread's reads go in rounds.** A round has all that the thread has gathered from all its streams. It takes one barrier and one look at the node's standing, and each message's header is judged against that. Rounds that end together are answered as one, 32 queries to a prefetch.
  A stream that has over 64 queries in those goes to the read threads, as before.
- **A crowded thread works in turns** of 0.3 ms, and gives up its short slice, so that Raft's thread and the store's take its core. Only messages from streams that were silent for 3 ms count toward a crowd.
- **Replies from other threads wake it once.** tokio wrote to an eventfd for each.
- **Less shared and cold memory:** histograms with a part for each thread, no look at the node's cancellation token for each message, a small queue for replies, and no boxes on a stream's way in.

## The figures

`4:customer:25000` on a quiet EPYC machine, with release builds. The machine changed between the two parts, and the load went from twenty processes to ten. The [floor](../commits/thousand-clients.md) takes 22 to 24 µs for a lone read, nearly all in the kernel. Waits are in ms.

| Build | Commits' p99 | Reads' p99 | A follower's callers, µs a read |
|---|---|---|---|
| `eedb0c75`, whose two threads are full, so that reads bunch | 334 to 401 | 203 to 235 | 32; 62 at half the rate |
| `41dc9a44`: threads, rounds, turns and wakes | 29, 41, 47 | 49, 59, 86 | 44; 41 with ten processes |
| `0979e21d` under 0.6.0's client, and so with h2. One run | 13.6 | 32 | 39.6 |
| **`0979e21d`, with direct calls and the new client** | 9.5, 8.5, 9.4 | 10.6, 10.0, 9.6 | 34.5 |

One run of each [switch](../patches/turns.patch) on the last. The host withheld cores in those marked †.

| Switch | Commits' median, p99 | Reads' p99 | µs a read | Verdict |
|---|---|---|---|---|
| None | 4.7 to 4.9, 8.5 to 9.5 | 9.6 to 10.6 | 34.5 | |
| No turns | 4.6, 9.3 | 10.6 | 35.5 | Within the noise |
| Turns of 0.6 ms† | 5.3, 10.6 | 11.6 | 34.2 | No |
| The same, cut short by commits' replies† | 5.4, 15.3 | 19.5 | 33.5 | No |
| Three threads† | 4.7, 11.5 | 12.5 | 32.5 | Within the noise |
| The short slice kept | 4.6, 9.2 | 9.5 | 33.3 | Within the noise. The machine was quicker then |

**So neither the turns nor the longer slice is shown to gain anything at this rate.** We expected several µs from turns, since they save the floor 5. A thread that is three quarters busy seldom sleeps anyway.
They stay because the runs that held had them. On a busy Xeon at half the rate, turns halved a follower's switches, and its CPU did not move.

**The other changes were not timed apart.** We tried, with bare callers and with one build on each follower, but the shared machine's load moved a read between 13 and 26 µs. In profiles there, the kernel's share of a follower's callers was 51% before the reply queue and 46% after, so no gain shows for that either.

## What went wrong first

- **Few clients got slower.** `2:customer:40000` went from a p99 of 7.8 to 12.1. By reading, we found two causes. Rounds that rode on an acknowledgement counted toward the limit of eight barriers, so most first slept for a tick.
  And each round was answered by itself, so a stream got more replies, and fewer of its reads went to the read threads. With both mended, and other changes, that row had 10.0 and 10.9†, beside 13.6† for `eedb0c75`.
- **A yield after every 32 reads starved them.** It was meant to let commits in. But a full thread then read all its sockets between two handfuls, and took in more than it answered: reads that had passed their barrier waited for up to 64 ms. It now yields after 2 ms.

## What stands in the way

- The kernel has 60% of a follower's callers' time, and the floor alone takes over the 15 µs that were asked for. Only fewer segments would lower that. A client that gathers for 0.3 ms gave 29 µs.
- The rest has no hot spot. It is the first touch of each connection's three tasks and their state. One task for both halves of a stream was not built.
- After the leader is killed, two copies carry all reads at 84% busy, and the p99 is 11 to 19. With 3,000 clients it was 75†, and at 50,000/s 418†, where the floor missed too.
- Single gRPC calls are not in rounds, and do not count toward a crowd.
