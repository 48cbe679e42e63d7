# Why reads waited a second beside imports, and what a burst's reads wait for

## The problem

Chat traffic that the project had not seen gave 0.6.0 read p99s of 225, 11 and 78 ms beside imports, bulk deletes and deep pages, where 0.5.0 had 7 to 14. Reads of one live channel in bursts had 71 to 123.
The aims were 15 and 30. That generator was not at hand, so `archive` and `crowd` stood in for it. `edits` was not run: `archive` has all of its traits.

## Method

A node logged each message of reads that took over 8 ms, with its stages. One binary had a switch for each idea: [busy-streams.patch](../patches/busy-streams.patch).
The runs were of `testing/production` with a few clients, on a 32-core AMD EPYC virtual machine, with thin LTO. Two clusters ran side by side, beside two other benchmarks, **and the generator was 1 to 3 ms late in all.** No answer was wrong.

## Where the time goes

The limit of a read's wait is one barrier, which is about a commit's sync and two hops: 1.5 ms. These are the reads that took over 15 ms in a node, in one run each. Waits are means, in ms.

| | Such reads | Queries in their messages | To gather | Barrier | **For a read thread** | Answer |
|---|---|---|---|---|---|---|
| `archive`, two cores, 1 GiB | 508,624 of 5 million | 186 | 4.1 | 2.5 | **171** | 9.8 |
| The same on 4 GiB | 706,894 | 187 | 2.7 | 3.0 | **106** | 7.6 |
| 1 GiB, with up to 1,024 tried at hand | 120,655 | 53 | 1.5 | 3.4 | 17 | 3.1 |
| `crowd`, four cores | 3,580 of 800,000 | 40 | 0.7 | **9.2** | 5.7 | 2.5 |

**`archive` fell off a cliff.** A callers' thread tried a stream's reads only if a round had at most 64, and otherwise gave them all to the read thread. At the top of a swing a stream brings 23,000 a second, so a round of 2.8 ms is over that.
On a follower of 0.6.0, second by second, the callers' thread then fell from 0.4 of a core to 0.1, while the read thread ran for 0.35 and waited for a core for the rest. Rounds stayed long on such cores, and so the follower stayed that way for seconds.
The scans, imports and deleted keys are not the cause. The read thread's profile was flat, with indexing the log first, at 7%.

So it is no regression in the engine. Whether 0.5.0 does better was not shown: its one run here met a crowded machine. It had no callers' thread, and [missed under `history`](../figures/figures-0.6.0.md#chat-traffic) as well.

## Options

Reads' p99 in ms, for `2:archive:25000:plain:1GiB:few` over 42 s, in two runs.

| | | Verdict |
|---|---|---|
| 0.6.0 | 1,212, 260 | |
| With [rounds for all of a thread's streams](turns-of-a-thread.md), as in all below | Refused, 408 | |
| No placing of threads | 860, 811 | We had suspected it, and a low thread that holds a lock. Wrong |
| Flushes rest while reads wait 2 ms for a thread | 852, 367 | No |
| The read thread gets short slices | 524, refused | No |
| Two read threads | 17, 404 | It widens the read threads' share, which commits pay for |
| **Up to 1,024 are tried at hand** | **17, 24** | Commits' p99 fell too, from 37 and 16 to 11 and 10 |
| That, with the rests and the slices | 639, 13 | A higher cliff is still one. In the first, slow messages had 273 queries each, so rounds probably passed it |

**Chosen: no cliff.** A follower tries the first 1,024 of a stream's round where they arrive, and hands over only the others.
A leader and a lone node keep the old rule, since their callers' threads also carry commits.

### The first 256 were not enough

We first chose 256, to spare a flood's neighbours, and reckoned that only a round of 11 ms would pass it. That build then had three runs of each row, beside a store that was being filled on twelve cores.

| Run by run | Reads' p99, ms | Requests that failed | Commits' p99 | A follower's µs a commit | The host withheld |
|---|---|---|---|---|---|
| 1 GiB | Refused, 963, refused | 340,647, 16,912, 686,885 | 114, 20, 30 | 65, 57, 57 | 1.2%, 0.2%, 8.0% |
| 4 GiB | 1,868, **15.4,** 1,262 | 46,120, none, 24,681 | 102, 23, 27 | 62, 53, 53 | 1.3%, 0.2%, 8.4% |

On 4 GiB, 0.6.0 and the old rule had had 193 and 257. These runs were not traced. We suspect that long rounds still went mostly to the read thread, and 256 had spared the neighbours little, so we went back to 1,024.
**That last form was chosen from these figures, and not timed itself.**

### What stands in the way

**The aim of 15 ms is missed, and the cliff was only one cause.** The top of a swing is 37,500 commits/s, and a follower takes 53 to 57 µs for each, which is all of two cores. Reads are what waits then.
So a core that is a tenth slower, or a host that withholds that much, queues them for as long as the top lasts. No function of ours has over 4% of a follower, [as before](read-heavy-loads.md#what-stands-in-the-way).

### What it costs

A flood now takes some of a follower's callers' threads. Three copies of two cores had 10,000 commits/s, and about 950,000 reads a second from four other clients, on a crowded machine. Each figure is a run of 12 s.

| | The other callers' read p99, ms | Commits' p99 after the first 5 s |
|---|---|---|
| The old rule | 7.8, 8.3, 9.9, 10.6 | 9.8, 10.1, 11.6, 13.7 |
| The first 1,024 | 18, 18 | 9.8, 11.6 |
| The first 256 | 21, 16, 17, 13 | 12.1, 13.9, 7.8, 9.4 |

## Bursts

`4:crowd:25000:few` has nine clients. In runs of 16 s, reads' p99 was 34, 31 and 31 ms with 0.6.0, whose first second had 46 to 49. With the rounds and the direct calls it was 15 and 14, and no switch of ours gained on that: 14 to 23.
A later build had 27, 162 and 21, while the host withheld 10%, 13% and 2% of the cores.
What is left is the barrier, since a read must see the burst's earlier commits. Commits' p99 was 107 to 130, and 22 to 28 in the usual second, [as before](read-heavy-loads.md#a-second-round).
The 71 to 123 ms were not seen on quiet cores. They came from five clients, and four were [too few to send a burst](read-heavy-loads.md#the-table). On crowded cores we saw 89 to 107, with the generator 30 ms late.
