# Reads and commits with data far beyond memory

## The problem

The target is 25,000 commits/s with five reads each, on data 200 times the budget and a capped page cache, at a p99
of 10 ms for commits and 15 ms for reads. On a quiet 8-core VM, with 12 GB on 56 MiB and 512 MiB in all, commits had
33 to 108 ms and reads fell behind by 70 s in four minutes. We had blamed a busy machine. There were eight causes.

The traffic was checked first, and left alone. Nine reads in ten are of the last second's commits, and the rest of any
live key. One in ten scans the latest 20 of a conversation, of which there are 193,000. Those 20 span about 44 s of
traffic, so even a "recent" scan mostly needs the disk. `bench --workload customer` has the same shape, with 52 s.

All figures below are from that VM, over 100 to 300 s each. Its host was shared, and in its bad minutes the disk
served half as much and a 1 ms sleep often took 3. So the counts can be compared, and the latencies only roughly.

## 1. A scan read a block of every run

The disk served at most 92,000 reads a second, and was asked for more. A scan took 13 blocks: an index and a data block
from each run, mostly to learn that the run had nothing later.

| How a scan could leave a run out | Blocks a read | Disk reads a second |
|---|---|---|
| It does not | 1.5 | 92,000, falling behind |
| Index bounds | Not built: they prove nothing for a conversation smaller than a block | |
| Each table's highest suffix at each offset | Not built: it needs ids of one width, and one kind of key. [Ceilings](#6-first-scans) do without those | |
| The last scan lists the tables it did not need, in the block cache (`8997f65`) | 1.87 | 87,000, falling behind |
| The last scan notes the lowest version in its answer (`tree/recall.rs`) | 1.05 | 48,000 |

The list took 400 bytes and was lost at each merge, so 193,000 of them only pushed the filters out. The note takes 56,
and stays true whatever is merged, because it speaks of versions and not of files. It does nothing for a conversation's
first scan.

## 2. The cap itself slept

Commit p99.9 sat at 100 to 125 ms. Sampling kernel stacks found commits in `reclaim_throttle`, and its tracepoint fired
21 times a second. A version 1 control group sleeps for up to 100 ms whenever reclaim meets a batch of dirty pages. Neither
version 2 nor a small machine does. The benchmark now fills the machine's memory instead, and leaves the same 512 MiB.

| Cap | Commit p99 of each interval | p99.9 |
|---|---|---|
| Control group | 10 to 66 ms | 18 to 121 ms |
| Filled machine | 8 to 15 ms | 12 to 60 ms |

That is a change of method, and no gain of the store's. A node in such a group still meets those sleeps.

## 3. Indexes were too small for the page cache

Counting misses by kind of block showed seven cold gets in ten reading their index from the disk. The oldest run's
index blocks were 600 bytes, each alone on its page, so 15 MB of them needed 110 MB of page cache. Partitions of large
blocks now hold eight times the keys. Index reads from the disk fell from 7,800 a second to 3,700.

## 4. The allocator's locks

With two arenas in place of four, reads fell 11 s behind and the kernel took a core more. So the locks mattered at four too.
With 64, the process outgrew its allowance and lost its cache. See [the allocator](../storage/allocator.md) for the spare blocks that fixed it.

## 5. Merges came in bursts

A merge ran flat out for part of the time, and a p99 is set by that part. Now one that is on time rests twice as
long as it works. In alternating intervals of 30 s, commit p99 was 6.7 to 11.5 ms with the rest and 8.9 to 19.8 without,
which is within this host's noise for all but the intervals with the most merging. Merges also ask for 128 KiB at a time,
where the kernel's read-ahead grew to 8 MiB for each input; that was not measured by itself.

## 6. First scans

Two runs of 30 minutes still missed, with a read p99 of 436 and 13,000 ms. Counting the disk's requests by who made them showed why.
Only 175,000 notes fit, so one scan in eight was a first one for ever, and in the first minute half were.

| Thousands of requests a second | First 20 s | Later | With ceilings: first 20 s | Later |
|---|---|---|---|---|
| Scans | 45 | 25 | 22 to 25 | 16 |
| Gets: the oldest run's data and index | 12 | 11 | 12 | 11 |
| Gets: newer runs | 6 | 5 | 6 | 4 |

A partition now notes the highest suffix under each *shape* of prefix (`table/ceilings.rs`), and a reverse scan opens a run only when it
comes down to that. Shapes, in place of offsets, keep `c/7/name` and ids of other widths from raising the ceiling of `c/*/m/`. It needs
no memory of earlier scans, so it also holds for more conversations than any budget could note. It needs ids that rise with time across
conversations, as this benchmark's and `append`'s do. `bench --workload customer` counts within each conversation, and gains nothing.

Cutting blocks where a prefix ends, with both fences in the index, would serve any keys. It was not built: it helps only in runs where a
conversation fills a block, and still reads each run's index.

## 7. A busy disk stayed behind

On a slower disk, reads fell 20 s behind and stayed there, making twice as many requests for the oldest run as they read blocks.
A read that finds its block missing starts the request, and then waits for a thread. In a long line the page was evicted before its
turn, and those requests also filled the disk's queue ahead of commits. With 200,000 reads a second on that machine, one run each:

| A read that may not wait | Commit p50 | Read p99 | Requests for each read |
|---|---|---|---|
| Always starts its request | 13.1 ms | 10,000 ms | 0.39 |
| Asks `cachestat`, and never starts one | 4.9 ms | 8.5 ms | 0.26 |
| Leaves the files alone while 24 threads wait (chosen) | 3.9 ms | 5.0 ms | 0.24 |

`cachestat` keeps the page cache's hits out of the line, but needs Linux 6.5. On two faster machines the three did not differ beyond the noise.

## 8. Holes in the heap

What the allocator keeps comes out of the page cache here. [Spare chunks](../storage/allocator.md#spare-chunks) gave about 25 MiB back to it.

## The benchmark's own faults

It gave each of 48 threads its own arrivals, so a cached read waited behind another's disk read. It now sends reads as a
node does. It also spent much of a core on waking for each arrival, and ran on another allocator than the binary's.

## Where it stands

[Two machines of three](../figures/figures-0.1.0.md#commits-and-reads-together) meet both targets over 30 minutes. So did two of three others, before the
spare chunks and the changes to how logs are synced: commit and read p99s of 5.5 and 1.0 ms, 8.3 and 1.7, and 13.1 and 3.1. The last had the slow
disk of the seventh cause. No host reported stealing any time, so that is no measure of how busy it is; CPU time for each commit is a better one.

On two of those earlier machines a cold get made 1.7 and 2.2 requests, and 1.1 and 1.2 after a reopen. The count is the device's, and probably took
in the merges that start when a store goes idle. A scan still costs 1.2 requests, since the conversations' latest messages alone are larger than memory.

## Tried and left out

- **Dropping the oldest run's pages after a read** cut disk reads from 53,000 to 45,000. But below 1 GB the kernel keeps
  half of its cache for pages seen once, and at 48 GB a twentieth, so the gain is an artefact of the small scale. It would
  also keep data that fits in the page cache out of it.
- **Keeping 16 KiB blocks out of the store's cache** saved 13% of the block reads, and none of the disk's.
- **4 KiB blocks in the oldest run of a small store.** We had blamed the larger ones for cold gets being behind RocksDB's. Over six
  alternating rounds they ran at 0.94 to 1.07 of its rate with small blocks, and 0.88 to 1.11 with large.
- **Short scheduler slices for the commit threads** changed nothing that we could see.
- **A cheap first scan over a million deletes.** Only a walk can show that nothing lives between them. Doing it in the
  background would charge every shard for the few that are then read, and a review already merges such garbage away.
