# Overlapping the commit log's syncs

## The problem

A throwaway build timed each stage of each batch. At 300,000 commits/s, with 1 ms added to each fsync, a commit took
3.4 ms, and 0.8 of that was its record waiting for the sync before. In the slowest 2% it was 2.4 of 7.9. So a slow
sync was paid for twice: once by its own records, and once by the next.

The design says one sync at a time for each file, because an error is reported once. Overlap is safe only if no sync can
take an error that belongs to another.

## Options

| Option | Why not, or why |
|---|---|
| Believe a sync only when all that overlapped it have succeeded | Safe on any kernel, and waits for the later sync, which is the whole gain |
| Write records back one at a time, and overlap only the `fdatasync`s | Safe too: whoever can take a record's error began before it. But on a network disk the time is in the write. It would have won only against our own added sleep |
| `O_DIRECT` with `O_DSYNC`, so that each write reports for itself | Observers read this file. Each record would cost them a disk read, and their cached pages would race with the writes |
| Records that alternate between files | A new format, and a second way for a log to have a gap |
| A descriptor for each sync, counted in order | Chosen. Linux has reported a failed write-back to every open descriptor since 4.13 |

A lane's descriptor is opened before any record that it will sync is written. So it hears of that record's failure, in this
sync or in its last, and that one counts first. After a failure all descriptors are opened again, or the other lanes would
each refuse one more batch for the same error.

The price is one more assumption about the kernel. The simulated disk makes it for the commit log alone, and keeps the harsher
rule for every other file. Its jobs run whole, so it cannot show the race. `overlapping_syncs` forces it on real threads, and
fails when the lanes share a descriptor.

A review found a second price, in the kernel's source. On ext4 with no journal, one sync can take the file's dirty extent block from
another, which then returns before the block is written. We did not reproduce it. Such a file system does not keep a rename atomic either,
so the manual now names the journal among its assumptions.

Naming it protected nobody. Now the lanes take turns at `fdatasync` on ext4 that is not known to have a journal, and on an overlay,
which may hide one. A lane that waited usually finds its pages written by the one before. The turn is taken inside `OsDisk`, after the
sleep of `--fsync-delay`, so added delays still overlap, as a slow disk with a journal would let them. Figures taken that way say nothing
about a slow disk without one.

RocksDB cannot do the same: `SyncWAL` waits for a sync in progress.

## Figures

18 cores of a 32-core virtual machine, while others built on the rest. Single runs.

| | One sync at a time | Overlapping |
|---|---|---|
| 500,000/s for 60 s: mean wait for the sync before | 1,086 µs | 124 µs |
| Its p50 | 4.6 ms | 3.2 ms |
| Its p99 | 15.6 ms | 33 ms, probably from a [heap trim](../storage/giving-way.md#what-else-showed) |
| Three copies at 25,000/s for 15 s: p50, p99 | 3.6, 5.1 ms | 3.6, 5.0 ms |
| At 100,000/s | 4.4, 6.7 ms | 3.4, 5.3 ms |
| At 150,000/s | 4.9, 8.6 ms | 3.9, 6.9 ms |

The three-copy builds also differ by the branches below, and by the [care of dirty pages](../storage/dirty-pages.md). In the last two rows
p99.9 rose from 11 to 18 ms. Nothing changes at 25,000/s, where a batch is still cut only when the disk is free.

| At 450,000/s for 8 to 10 s | Commits a batch | Mean wait for a lane, µs | p50, ms |
|---|---|---|---|
| Four lanes; a batch at 64 waiting, or 128 behind two others | 157 | 221 | 2.9 |
| Four lanes; 64 for each batch ahead, up to four (chosen) | 258 | 72 | 2.9 |
| Three lanes | 265 | 238 | 3.2 |
| Eight lanes | 256 | 17 | 2.8 |

A sleep makes parallel syncs look free, so these are on 8-core machines with disks capped at 16,000 IOPS: three alternating rounds
of 60 s, of `ac41023` against all of this and [giving way](../storage/giving-way.md). Each rate had its own machine.

| Commits/s | p50 before, and after | p99 before | After | CPU µs a commit before, and after |
|---|---|---|---|---|
| 100,000 | 3.7–4.0, 2.7–3.0 | 5.2, 5.7, 5.6 | 4.3, 4.3, 5.1 | 27–31, 30–36 |
| 150,000 | 3.4–3.6, 2.6 | 4.9, 5.1, 5.6 | 3.8, 3.8, 4.1 | 20–23, 21–22 |

A drive with a volatile cache gains less, since Linux sends it one flush at a time. We had none to measure.

## Hashing by branches

The same trace showed one core rehashing the whole tree while the others waited. The tree is now cut into 16 branches, and a piece
of work is a branch: its shards' chains, then its nodes. At 450,000/s the root is ready after 139 µs, not 246, which is when a
leader can send. The peak of 4,096 shards did not move (812,000 and 814,000 a second, for 10 s), since there the disk is the limit.

Timing 64 shards, which we did only for the ratio to 65,536, found the larger fault. The write stage took a core for each 48 *parts*,
so a store of few shards did all its hashing on one. Counting bytes too took that peak from 422,000 to 1,115,000 a second. It makes
the ratio worse: 65,536 shards went only from 144,000 to 164,000. With 20,000 descriptors most of their appends also open and close
a file, and each checkpoint has sixteen times the syncs.

On a slower and busier machine, three alternating runs of 6 s did not show these gains so clearly. With 64 shards the peak went from
267,000–331,000 to 310,000, 418,000 and 94,000. With 65,536 it fell, from 88,000–105,000 to 65,000–88,000. The later build also keeps such a store to less
memory, which we take to be the cause, and its runs lost more time to the host.

BLAKE3 can hash 16 nodes in one pass, and single hashes are 9% of a commit's CPU. The crate hides that call as unstable, so we left it.
