# Where a commit's time goes on one machine, and what keeps the three rows from holding

The rows are `standard` at 25,000 commits/s on one core a copy with a p99 of 7 ms, and `customer` at 40,000 on two and 75,000 on four with 10 ms.
All runs are in the [production setting](production-setting.md) on 32-core AMD EPYC virtual machines that ran nothing else, unless they say otherwise. No answer was wrong.
[Separate machines](../where-the-time-goes.md) have their own table.

## The table

These are single runs of 25 or 30 s, by `testing/production --threads --stages`. The build is `79ac05ee` with frame pointers, finer histograms, and every switch below set to its old way. The first two ran side by side.
One partition has one end, so each phase has its typical request and its slowest hundredth.

| | 1 core, 25,000/s | 2 cores, 40,000/s | 4 cores, 75,000/s |
|---|---|---|---|
| **The limit:** median and p99, ms | 2.6, 3.7 | 2.9, 5.0 | 2.9, 5.0 |
| **Ours:** median, and the median second's p99 | 4.6, 7.5 | 5.9, 10.0 | 6.4, 10.4 |
| … the p99 of the run, and of its first second | 27, 86 | 15, 42 | 18, 77 |
| Decoding, the wait for a batch, and the reply: median and p99 | 1.0, 2.4 | 1.0, 2.4 | 1.0, 2.7 |
| Order | 0.1, 0.6 | 0.4, 2.4 | 0.7, 3.1 |
| Write: roots and shard logs | 0.7, 3.6 | 0.7, 3.1 | 0.7, 2.7 |
| Record | 0.1, 0.5 | 0.1, 1.2 | 0.2, 0.9 |
| Sync, of which 1 ms is added | 1.6, 2.7 | 1.6, 3.1 | 1.6, 3.6 |
| Then a follower | 0.3, 2.7 | 0.7, 3.1 | 0.9, 3.1 |
| The rest of the median: the client and its sockets | 0.9 | 1.4 | 1.4 |
| **The limit:** a leader's µs a commit | 12 | 6 | 6 |
| **Ours:** a leader's and a follower's | 26, 21 | 39, 35 | 38, 34 |
| The leader's cores, and a follower's, are busy | 68%, 58% | 79%, 69% | 71%, 64% |
| The leader's µs running + waiting for a core: commit threads | 8.3 + 12.2 | 14.4 + 16.0 | 14.4 + 10.5 |
| … the network and callers | 11.8 + 8.7 | 19.3 + 14.0 | 19.0 + 7.9 |
| … syncs, and the helper | 3.7 + 5.6 | 3.2 + 5.6 | 2.5 + 2.7 |
| … checkpoints and flushes | 2.4 + 8.8 | 1.4 + 3.7 | 1.7 + 3.0 |
| A follower's: commit threads | 9.5 + 8.1 | 8.7 + 9.4 | 8.7 + 6.8 |
| … the network, callers and reads | 5.0 + 4.7 | 21.1 + 12.6 | 21.3 + 9.1 |

The limit is a probe that does the least that three copies must, timed earlier on other machines: at 25,000/s for the first column, and at 100,000/s with reads on one core for the others. It has no counters, groups, order or flushes.
These runs end before the flushes, which add about 4.5 µs to every copy.

**Why the last were last.** No one stage has the tail: each is two to eight times as long in its slowest hundredth. Threads wait for a core about as long as they run.
A scheduler trace of 15 s on a shared machine, with flushes under way, had no commit thread blocked for over 1 ms on a lock or the journal.

## The largest part: a group's requests were decoded twice

A client puts a group's tenure in a second `group` field, so that it encodes a request once however often the group moves. The [quick decoder](busy-batches.md#decoding) gave up on that field, which comes last.
So every commit of a group was decoded in full by both decoders. Its test made its messages with prost, and not as the client does.

Switches changed every 3 s within one run, and each figure is the median of 6 to 8 seconds. Waits are in ms.

| | Cores | Median | p99 | Reads' p99 | Leader's µs | A follower's |
|---|---|---|---|---|---|---|
| As it was | 2 | 6.6 | 13.1 | 22.0 | 40.5 | 40.1 |
| **Commits and queries decoded in place, and one handle for a seat's reads** | 2 | 6.0 | 9.9 | 14.1 | 39.9 | 39.0 |
| As it was | 4 | 7.5 | 13.1 | 10.8 | 41.4 | 38.1 |
| **The same** | 4 | 6.3 | 9.8 | 9.5 | 36.9 | 38.9 |
| **And keys in order only for scans** | 2 | 5.7 | 10.1 | 12.3 | 37.1 | 38.2 |
| **The same** | 4 | 6.5 | 11.4 | 10.5 | 37.6 | 37.6 |

So few seconds leave about 1 ms of doubt in a p99, and 2 µs in the CPU. Profiles are steadier: the second decoding was 1.7 µs of a leader's, and the order 2.8. The three parts of the first change were not timed apart,
and nor was a fourth, which looks a tenure up once in place of twice.

[Order for scans](busy-batches.md#keys-in-order-only-for-scans) is now taken. A backlog is charged 12 bytes a key for the order that it may yet need, and the simulated follower that cannot flush then keeps to its budget.

## What did not help

Their switches and the script that flips them are in [flips.patch](../patches/flips.patch). Each cell is the median second's p99 in ms, without and with, in one run. A run has 6 to 14 seconds of each.

| Tried | 1 core | 2 cores | 4 cores | Verdict |
|---|---|---|---|---|
| Flushes and checkpoints at nice 10, or 19 in the first | 7.8, 6.7; 9.3, 9.0; 8.8, 7.5; 9.0, 8.2 | 9.9, 10.3, at 19 | 10.3, 9.7 | **A gain of about 0.7 on one core.** Not taken: a thread cannot take that back, so a busy neighbour would starve them. It needs a second pool for late work |
| Callers, the network and syncs pinned apart from the commit threads | | 9.9, 9.3; 14.0, 11.6 | 9.8, 9.0; 11.7, 10.5 | **A gain of 0.6 to 2.4.** Not taken: these kernels pack threads onto few cores, and it was never tried on another, or beside a second node |
| Slices of 0.1 ms for background work | 7.8, 6.8; 9.3, 8.8; 8.8, 8.9; 9.0, 9.0 | 16.1, 15.3 | 10.3, 10.2 | Little or nothing |
| Slices of 1 ms for commit threads | 7.8, 8.0 | 9.9, 9.3; 16.1, 16.9 | 9.8, 10.2 | No |
| Slices of 3 ms | 7.8, 7.4; 9.3, 10.1; 8.8, 10.5; 9.0, 10.4 | | | Worse |
| A batch every 1.5 ms; every 1 ms | 7.8, 7.5; 7.8, 8.2 | | | The median falls by 0.4, for 1.5 to 6.5 µs |
| A bar of 256 commits | | 9.9, 11.5 | 9.8, 12.0 | Worse |
| A bar of 32 | | 14.0, 15.2 | 11.7, 10.9 | The median falls by 0.5, and the tail does not |
| No sharing of a batch among cores | | 9.9, 9.6; 14.4, 14.0 | 9.8, 10.5 | Within the doubt |
| Half as many messages from clients | 7.8, 8.1 | 9.9, 11.7 | | 2.3 µs less, and a longer tail |
| Half as many barriers for reads | | 9.9, 12.4 | | Worse |
| Up to 512 reads on a callers' thread | | 9.9, 10.8 | 9.8, 11.7 | Worse |
| Followers order keys only when a scan comes | | 10.1, 10.0 | | 1 µs less. A scan's worst wait was not timed |
| The planner every 200 ms | 7.8, 8.4 | | | No |
| A checkpoint's thread sends four logs for each waking | 7.1, 7.8; 8.9, 9.3; 9.2, 8.8; 9.2, 9.0 | | | No gain. With it `a_full_store_digs_itself_out_once_data_is_deleted` was refused a put, which was not traced further |
| Checkpoints get a budget apart from the flushes', in windows of 18 s | | | 11.1, 12.4 | No. See below |

The last three runs on one core and the second on two shared a machine, and all four were slower than alone. So clusters side by side can compare switches, but cannot judge a row.

- **Allocations are not the cost.** In a leader's profile the allocator has about 1 µs of a commit. Huge pages for mimalloc saved a follower 1 µs of 77 on a shared machine, for 60 MB.
- **Two cores without a callers' thread** were not tried again, and groups were not timed against plain partitions. Placing a group's commit takes 1.7 µs, and its reads 1.6, so they are still over 5%.

## The spikes

We counted the kernel's write-backs and the journals' commits in each second of a run on four cores.

**Write-back** comes every 5 s from second 30 on, but usually for only 200 to 800 files of three copies, and those seconds are no worse than others. A store's logs were all first dirtied together, so they expire together:
1,000 to 2,000 went at once in seconds 31, 35 and 67, and the p99s near those were 10, 24 and 20 to 32 ms. On one core, second 31 had 29 to 31 ms in three runs of three. So the spike that matters comes twice a minute.

**Every 9 s,** which is the gap between checkpoints there, the journals' commits doubled for two seconds, and most seconds of 15 to 25 ms lay beside those.
We took that for flushes that a checkpoint had starved of their common budget. **That was wrong, or not the whole:** with a budget each, the spikes stayed. The checkpoint's end, with its removals, is the next thing to trace.

**A new store's first second** has a p99 of 40 to 100 ms. On a shared machine, making the logs and their first pages took 57 ms of a core in that second, and mapping them about 25. Only [files made ahead](roads-not-taken.md#logs-made-ahead) would spare the first.

### A checkpoint's end

A later trace noted each phase of a checkpoint beside every slow batch, on four cores. **It was not the removals.** In the second of each end, background work took 64 to 66% of a core, against 40 in the others.
Three things came together. The logs' sums were made as the deadline passed, so at four times the usual pace, for 0.1 to 0.2 s. Then the records' 512 MB left the page cache, for 0.3 s. And the flushes made up for what the checkpoint had taken of their budget.

Now the sums of a long checkpoint keep the usual pace, the records leave the cache 2 MB at a time over as long as the checkpoint was given, and four cores have half the budget until work lags. The first two were not timed by themselves.

### What cannot be cured in the store

**Appends wait for the journal, in spite of `lazytime`.** In slow batches, the commit thread and the helper were blocked 30 to 40 times in 50 s, nearly always in `generic_update_time`, behind a commit of the journal.
As we read the kernel, ext4 raises an inode's version with each new time, which `lazytime` does not defer. XFS was not tried.

**The write-back of all logs at once was not spread.** As we read the kernel, an inode's age counts from when it was first dirtied, and neither `fdatasync` nor `sync_file_range` starts it anew. Only a new file does.
To send a log's pages early does not help either, since even the coldest log is dirty again within a second. What is left is to give every log a second file at a time of its own, which was not built.

## A machine's first touch of its memory

The first run of the day was on a new virtual machine whose host also withheld 10 to 23% of its cores. Every row collapsed, and 17% of a leader's profile was the kernel's first touch of new pages.
Later machines first touched 104 GB, and the same work took under 2%. A store's images, page cache and heap grow by gigabytes in a run, so **touch a new machine's memory before timing on it.**

## After those changes

**No row held.** In three runs each of `fb91fa1b`, in turn with 0.5.0, the median p99 was 7.9 ms against 8.3 on one core, 9.7 against 15.3 on two, and 13.5 against 21.4 on four.
One core's ranges overlap, so it shows no gain. That compares two releases, and not only these changes. Two cores missed once, by 0.6 ms. The runs took 40 or 55 s, so they lack most merges, and the first second weighs more than in 120.

At 100,000/s on four cores, one run of 25 s had a p99 of 96 ms.

## Where it ended

[Cores that are shared out](cores.md), the calmer end of a checkpoint and cheaper reads came next. [Three runs each](../figures/figures-0.6.0.md#the-production-setting) of `be9440ec` had all of them, on another machine and for longer, so they do not tell the changes apart.

| | 1 core, 25,000/s | 2 cores, 40,000/s | 4 cores, 75,000/s |
|---|---|---|---|
| The limit's p99, and the target | 3.7, 7 | 5.0, 10 | 5.0, 10 |
| The median second's p99 | 6.9, 6.3, 6.1 | 8.0, 7.1, 7.1 | 8.6, 9.0, 8.9 |
| … 0.5.0's | 7.2, 7.0, 6.8 | 12.5, 11.3, 10.2 | 14.4, 15.0, 15.9 |
| Seconds over 10 ms | 6, 4, 0 of 115 | 19, 9, 15 of 115 | 8, 12, 17 of 55 |
| The first five seconds' p99 | 103, 32, 34 | 29, 37, 35 | 39, 33, 42 |
| What those add to the run's p99 | 0.5, 0.2, 0.2 | 0.2, 0.4, 0.3 | 0.6, 0.4, 0.5 |
| The run's p99 | 7.9, 7.3, 6.6 | 10.1, 8.5, 8.6 | 10.3, 9.9, 10.4 |
| The leader's cores are busy | 71 to 76% | 71 to 76% | 63 to 66% |

The stages were not timed again. **No row is met three times of three.** Two and four cores miss only by a new store's first second, which was not made cheaper: their steady p99s are all under 10 ms.
Four cores ran for 60 s, and flushes begin after 21, so 120 s may be worse. PostgreSQL held 25,000/s on four cores, in short runs on tmpfs, so the row's factor of three needs 75,000 at least.

One lead was not traced. On two cores, as the first flushes began, the leader's threads for blocking calls ran for about 40 ms, and two seconds had p99s of about 20 ms.

## What stands in the way

These figures are of `fb91fa1b`.

- **The usual second has no room.** Its p99 was 6.7 to 7.2 ms on one core, 8.5 to 9.5 on two, and 9.8 to 10.2 on four. A whole run's is about 1 ms more, or 3.5 on four cores.
- **The stages are serial for a batch.** On four cores a typical batch waits 1.6 ms for order, write and record, and then 0.9 for a follower. Smaller batches shorten those and cost more CPU, and the two cancel.
  To order commits while their batch gathers might take that stage's 0.7 ms off the median. That was not built.
- **The CPU is spread thin.** On four cores a leader's largest parts are 7.3 µs to decode and place, 4.5 to flush, 4.0 to order, 3.1 to write, and about 9 for sockets, HTTP/2 and Raft.
  At 100,000/s, in one run of 25 s, each copy took 31 µs and its cores were 80% busy before most flushes. Reads waited 5 ms for a read thread on average, and the p99 was 96 ms. So the goal needs about a quarter less CPU.
