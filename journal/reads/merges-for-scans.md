# Five reads a commit, with data 200 times the memory

## The problem

No real store beyond memory had carried five reads a commit. At 20 GB on 95 MiB, reads [fell 57 s behind](../storage/two-terabytes.md#the-real-engine-with-the-allocators-fix).

## The benchmark's own faults

It still read as a node did before the rings, on 64 blocking threads. It now has three rings of 128 reads, as a node of four cores and 8 GiB does.
And `capped.sh` fills the machine, which the store cannot see, so it never counted as outgrown. The script now says what it has left.

## Where the time goes

A read fetched 0.75 to 0.97 blocks, and nearly all are the scans': **the latest 20 of a conversation took 8.2,** on a store of 6 GB with 28 MiB. Those messages are spread over up to twenty flushes, which [windows](../storage/windows.md) leave unmerged to save writes.
That was chosen for one cold scan in twenty commits, and this load has one in two. It asked for 95,000 requests a second, and got about 60,000.

## Options

| Option | Verdict |
|---|---|
| A smaller growth for all shards | Not built. Every store would pay in writes, scanned or not |
| More kept pages and excerpts | Not built. The conversations' latest messages are eight times the memory |
| **Merge the newest runs once scans have paid for it** | A scan counts a *detour* to each run that it opens after its first. At a flush, the newest open runs merge if their detours, at a price in bytes, come to their size. So a shard that nobody scans merges as before, and the merges never cost more than the scans have. Only an outgrown store counts |
| **Read new tables through the kernel's cache** | They were just written through it, and hold the latest messages |

These are single runs, one after another on one store of 20 GB of real chat with 95 MiB, capped at 446. It had six cores of an AMD EPYC virtual machine, 25,000 commits/s and 125,000 reads.
Each counts 20 or 25 s, after 10 to 25 of warm-up, so **no layout was steady,** and the first runs still merged what the fill had left. The host withheld 107 core-seconds. The switches are in [busy-streams.patch](../patches/busy-streams.patch).

| A detour's price | Reads on a ring | Through the kernel's cache | Blocks, and requests, for a read | Merged bytes for one saved | Commits' p99, ms | Reads' p50, p99 |
|---|---|---|---|---|---|---|
| None | 43 | Nothing | 0.75, 0.76 | 1.3 | 46 | 11 s, 18 s |
| None | 43 | Tables up to 16 MB | 0.82, 0.61 | 0.7 | 157 | 11 s, 16 s |
| None | 43 | All | 0.78, 0.61 | 0.6 | 127 | 10 s, 15 s |
| 1 KiB | 43 | Nothing | 0.58, 0.58 | 1.1 | 20 | 16 s, 20 s |
| 1 KiB | 10 | Nothing | 0.57, 0.57 | 0.9 | 11 | 11 s, 13 s |
| 1 KiB | 21 | Nothing | 0.52, 0.53 | 1.2 | 7.7 | 2.5 s, 3.7 s |
| 1 KiB, on four cores | 43 | Nothing | 0.54, 0.55 | 1.7 | 9.6 | 135, 612 |
| 1 KiB | 43 | Tables up to 16 MB | 0.49, **0.36** | 1.2 | 19 | 6.3, 260 |
| 2 KiB | 43 | Nothing | **0.44,** 0.44 | 1.6 | 15 | 3.0, 121 |

At 6 GB, a price of 256 bytes gave 0.72 blocks and one of 1 KiB 0.53, against 0.79 with none.

**Chosen: 2 KiB, and both measures.** A table counts as new until it and the later ones would fill the kernel's cache. A limit on its size would take in all of a small shard's history.
The cost is about one more byte merged for each one saved, in shards that are scanned this often. Neither measure was timed on the forged store.

## Where it ended

One run with both, on a new store of the same size, cores and cap, from the end of its fill. It had 70 s of warm-up and counts 80. The host withheld 1.4 core-seconds. No answer was wrong.

| | |
|---|---|
| Commits a second; their p50 and p99, ms | 24,983; 5.2, 10.4 |
| Reads' p50 and p99 | 3.2, **1,275** |
| Their p99 in each 8 s | 21, 10, 20, 54, 78, 415, 1,325, 654, 138, 90 |
| Blocks, and requests, for a read | 0.44, 0.21 |
| Bytes written for one saved; of those by merges | 5.9; 2.1 |
| CPU for a commit with its reads | 158 µs, which is 3.9 cores |
| Peak memory | 186 MiB |

**It keeps up with the whole load, and does not hold.** Requests to the disk fell from 0.76 a read to 0.21, and were no higher in the slow spell. So that spell was not for their number, and it was not traced.

## What stands in the way

- We suspect the three read threads, which also make each request and check each answer. The CPU for a commit was 137 to 146 µs in two of the three best intervals, and 159 to 164 in the worst. On a busy machine their profile was flat: copies, unpacking blocks and the allocator came first.
- A scan still fetches about four blocks.
- The run is a twelfth of a turnover, so its windows were not steady.
- This is the library. A *node* on 95 MiB keeps only 32 reads under way, to bound their memory, and with so few the reads fell 11 s behind in the table above.
