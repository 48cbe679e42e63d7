# Keeping the kernel's flusher asleep

## The problem

The customer load held its rate for 30 minutes at a p99 of 1.4 s. [A trace](../reads/read-speed.md#stalls-that-began-when-memory-was-full)
had shown the kernel writing every dirty file at once. With 4,096 logs that is 5,000 to 9,000 requests, and a disk of 16,000 IOPS
keeps the next record's sync behind them for 200 to 500 ms. The coldest shard gets two appends a second, so all logs are dirty
again a moment after any sync. The flusher cannot be made cheap. It has to stay asleep.

The figures are single runs on three 4-core machines with Linux 7.3, ext4 with no journal, the kernel's default write-back
settings, and back-to-back backups from one of them. Each had 3 GiB, which the page cache fills in two minutes. A throwaway build
timed every disk call, beside `perf` on the `writeback_start`, `block_bio_queue` and `mm_vmscan_lru_*` tracepoints.

## What wakes it

Each cause showed only once the one before was gone.

| Cause | How it showed | Remedy |
|---|---|---|
| Reclaim takes a batch of pages, and all are dirty. Writes do not count as use, so log pages drift to the end of the list | `reason=vmscan` up to four times in 12 s, and 300 to 1,000 dirty pages met a second | Read the dirty pages twice a second, with `sendfile` to `/dev/null`: 3 µs a log. Reclaim then meets 0 to 10 a second |
| A tenth of the page cache is dirty | `reason=background`, at 160 to 180 MB | Send a log 64 KiB at a time as it grows, and all of it once it is flushed. 50 to 60 MB stay dirty |
| Reclaim's batch is one page, and that one is dirty | `nr_taken=1 nr_dirty=1` just before the wake-up, about every 15 s | Book space ahead, so that logs need no extent block. About every 150 s |

The third was the surprise. Reclaim scans each control group in proportion to its size, and the root group had only 21 MB of
cache, 2 to 8 MB of it dirty. Half of the logs had more than four extents, and so a block to list them in. We infer that kernel
workers made those blocks and the root group paid for them; we did not trace a page to its owner. With space booked, a spike of
25 ms every 5 s also went, which is the period of the kernel's routine write-back.

| Build | Minutes | A second's commit p99, ms: median | 90th percentile | The same for reads |
|---|---|---|---|---|
| The start | 3 to 8 | 15 to 40 | 354 to 545 | 21 to 217, and 375 to 528 |
| Pages marked, checkpoints over 10 s | 2 to 5 | 13 to 14 | 33 to 51 | 16 to 19, and 92 to 322 |
| Logs sent early too* | 2 to 8 | 11 to 16 | 26 to 234 | 15 to 19, and 32 to 258 |
| Space booked too | 2 to 6 | 10 to 14 | 14 to 22 | 13 to 14, and 17 to 25 |

Ranges are over stretches of one or two minutes. The second row also dropped synced pages from the cache. From the third on, backups
dropped what they had read, and their server had a machine of its own. \* We copied programs to the machines during this run, which
dirtied and evicted pages too. Even starting Python there reads 250 MB, since this disk reads 8 MiB ahead.

Booking costs 1.3 GiB: the logs took 1.9 GB for 0.6 GB of bytes. A first booking of 64 KiB took as much, since a log that outgrows
it books eight times its size. It is given back when the store goes idle or closes. No record says which logs are booked, so after
a crash the first idle moment compares each log's blocks with its length.

## Checkpoints had a cliff

Each group of syncs set its pause from its own start, so delays added up, and whatever was left at the deadline went at full speed:
1,700 requests in 100 ms, which is over the cap. Groups now keep to one schedule. It is 10 s long in place of 4, so a group is two logs
in place of eight. The price is that a restart at this load replays up to 25 s of commits, and not 19.

The files that a finished backup had pinned went within a second, as up to 5,500 discards. They now get as long as a checkpoint.

## Guesses that were wrong, or not needed

- **Appends that read.** After a wake-up, reclaim does evict logs' last pages, and the write stage reads them back: up to 2,100 reads
  in 12 s. That is an effect. It went with the wake-ups.
- **Dropping a log's pages once they are on the disk** put off the moment when memory filled. After that we saw no difference, and a
  backup reads those pages. It is not kept.
- **Pacing by the record's sync, and staggering the copies' checkpoints,** were not built. With the flusher asleep, the slowest sync
  of a usual second takes 2 to 4 ms, during a checkpoint or not.
- **The kernel's settings** (`vm.dirty_expire_centisecs=300`) were shipped for a while. They changed the whole machine, and a log's last page
  is dirty again at once, in its old place in the list.
- **Running background threads at nice 10,** switched on and off every 15 s for five minutes, left the median second's p99 at 10.2 ms.

## What it costs

The library on one 8-core machine with memory to spare, with and without these changes, in alternating runs of 50 s:

| Commits/s | p99 before, ms | After | CPU µs a commit before | After |
|---|---|---|---|---|
| 25,000 | 4.9, 4.5, 4.6 | 4.4, 5.0, 4.9 | 39, 37, 38 | 37, 46, 45 |
| 150,000 | 7.7, 9.6, 7.4 | 5.9, 6.0, 9.0 | 29, 33, 30 | 27, 29, 32 |

Three more pairs at 25,000/s, under `perf`, took 47, 47 and 43 µs before and 46, 42 and 46 after, so most of that is the host. The
checkpoint threads' share went from 6.1% to 9.6%, which is 1.5 µs a commit. Bytes written did not rise.

## Thirty minutes, and what is left

One run at `f0d0475`, with 4 GiB a machine and round trips of 0.9 to 1.4 ms. Commits had a p99 of 103 ms and reads of 67, so **the
target is still missed.** The leader never changed.

| Minutes | Commit p99 of the median second, ms | The same for reads | Seconds with a commit p99 over 50 ms |
|---|---|---|---|
| 0 to 5 | 9.2 | 11.5 | 0 |
| 5 to 10 | 11.4 | 13.1 | 12 |
| 10 to 15 | 14.2 | 15.4 | 43 |
| 15 to 20 | 13.1 | 13.8 | 27 |
| 20 to 25 | 14.2 | 15.7 | 33 |
| 25 to 30 | 13.2 | 15.7 | 26 |

The flusher still ran in 11 to 17 of each node's 1,800 seconds. But most of the stalls were not the disk's. From the seventh minute the
process is at its memory limit, and `malloc_trim` runs about every 11 s. In a trace of the leader, each trim was 17,000 calls of `madvise`,
and each matched a stall of 180 to 200 ms in commits and reads alike. A trim frees about 300 MiB. The store then sees room, lets its cache
grow again, and so brings on the next.

Two builds ran for 12 minutes, on different machines. With 32 threads for cold reads in place of 128, the three nodes trimmed 7, 1 and 6
times. With that, and the store slow to forget its peak size, they trimmed 3, 0 and 0 times.

The second then ran for 30 minutes on two partitions, with [giving way](giving-way.md) too. Commits had a p99 of 21 and 23 ms, and reads of
30 and 18. In the median second, commits had 10 to 12 ms at first and 12 to 14 at the end. A few stalls of 300 to 1,200 ms remain, which we
did not trace; they are the length of a trim or of the flusher's round. The first version of that change forgot a spike from its full height,
so one of 500 MiB would have cost half the cache for 25 minutes. A test that was already there caught it.

Even a second with no stall is at or over the limit of about 12 ms, once reads go to the disk and the leader is two thirds busy.
