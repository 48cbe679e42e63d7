# When to cut a batch, and what is left in the write stage

*Separate* figures are single runs of 22 to 24 s on four-core machines 2 ms apart, with 1 ms added to each fsync.

## The wait for the next batch

Under the `customer` load at 25,000 commits/s the median wait was 11 ms, with half of the cores idle. A trace of each stage showed a batch every
2.7 ms. That is just its ordering (0.4), writing (0.7) and sync (1.5): the next was cut only when the disk was free. And the longer a batch
takes, the larger the next one is.

Lowering the bar from 64 waiting commits to 8 gave a batch every 1.2 ms. But a bar in commits makes more batches as the rate rises, when
there is least CPU for them. A gap in time costs the same at every rate.

| Separate; commits' p50 / p99, ms, and the CPU seconds of the leader and of its followers | No gap | 1 ms |
|---|---|---|
| `customer`, 25,000/s | 10.8 / 16.1; 20, 27 and 31 | 9.5 / 14.5; 25, 29 and 32 |
| `customer` with two reads a commit, 50,000/s | 14.0 / 60; 36, 30 and 51 | 11.3 / 34; 35, 32 and 47 |
| Standard, 25,000/s | 9.6 / 13.5; 16, 12 and 18 | 8.7 / 11.2; 16, 14 and 20 |

A quarter more of the leader is too much for that. So we ran `customer` at 25,000/s again, twice with each gap, in turn, for 20 s:

| Gap | Batches a second | p50, ms | p99, ms | The leader's CPU seconds |
|---|---|---|---|---|
| None | 410, 470 | 10.8, 10.3 | 20.0, 15.4 | 19.9, 17.5 |
| 1.5 ms (chosen) | 590, 590 | 9.9, 10.4 | 14.3, 15.5 | 19.2, 20.0 |
| 1 ms | 860, 850 | 9.2, 9.9 | 15.8, 15.4 | 22.7, 24.1 |

The gain at this rate is small, and close to the noise. It should be larger at 50,000/s, where batches came 2.6 ms apart, but only the gap of 1 ms was timed there.

Machines of fewer than four cores keep the old rule, since CPU is what they lack. We did not time the gap on them.

## Wide commits

`fanout`'s p99 had been worse than 0.1.0's, in runs of 8 s. The trace put that in a new store's first half second, where the write stage takes 6 to 24 ms
a batch to create shard logs. On a lone node later seconds had a p99 of 7 to 13 ms, and 0.1.0's 8 to 26. On separate machines the whole run had 15.6 ms, against 17.4 at
`b4aa685` and 28.7 for 0.1.0. A commit to all 4,096 shards takes 3 to 6 ms to write. **One that comes while most shards have no file takes 60 to 100,**
and a shard that was never written may not have one.

## Hashing on several cores

[hashing.md](hashing.md) tried this and saw no gain at 300,000/s, and again we saw none there: the stage is not yet full. At 500,000/s on ten cores the median
fell from 4.3 to 3.4 ms, and the peak rose from 580,000 to 612,000, in single runs. 0.1.0's peak was 663,000. It is kept.

## Fewer mappings

On four cores, unmapping windows was 1.5 µs a commit, a fifth of the write stage, since it interrupts the other cores. Most windows were one page.
A mapping now covers at least four pages, which are padded one at a time as before. Side by side, the write stage took 8 to 9% less at 100,000/s, and as
much less in proportion to the hashing at 25,000/s. That is 2 or 3% of a node, which its total could not show, for 20 MiB more resident.

## Huge pages

[commit-path.md](commit-path.md) says that huge pages changed nothing. They were probably never on: mimalloc, as we build it, turns them off for the whole process.
With them on for both allocators, a pinned node took 7 to 10% less CPU under `customer`, and separate ones 4 to 18% less. But each first touch clears 2 MiB:
the p99 went from 14.5 to 33.5 ms, and the nodes took 80 to 100 MiB more. They stay off. Touching them ahead of time on another thread was not tried.
