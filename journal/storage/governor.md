# One governor

## The problem

About thirty mechanisms paced the store, and `Core` had 103 methods through which each part called the others to stop or go on.
Two faults were gaps between them. While checkpoints failed, a restart's replay grew to 41 times its bound, since their brake was a
hold of at most 50 ms a batch. And only merges rested: flushes, reviews and the zeroing of segments ran flat out. A profile of a
one-core leader in steps of 20 ms showed them taking 30 to 55% of the core for hundreds of milliseconds.

## The design

The methods moved first, with the same tests passing: `Checkpointer`, `Reclaimer` and `Maintenance` own their state, and `Shared` is
passive. Then each backlog (logs, merges, replay, space) got two numbers. *Lag* widens its share of one background budget, and
*pressure* slows commits, by one rate from the highest.

| Gone | In its place |
|---|---|
| A merge's rest, its limit for giving way, and its longest stretch | The budget, at the merges' lag |
| A checkpoint's spread, four group sizes and longest pause | The budget, at the lag that meets its deadline |
| The removals' cost model, shared spread and two rules for giving way | The same |
| The checkpoints' own brake on commits | Replay is a pressure. At its limit commits stop, or are refused if checkpoints fail |
| Three definitions of idle | One second without a batch |
| The server's semaphore for commits | A share of the memory account |

Worker counts, the rest after a review and the round of the dirty logs stay as they were. The first two bound reads and memory,
which the budget does not price, and the round must keep its time.

A slice is measured by its thread's processor time, because wall time also counts the commits that preempted it. We did not lower
the threads' priority: a thread inherits its niceness and cannot undo it, and any job may start a commit thread.

Two costs went by design. The planner ran after every batch, and now runs every 25 ms, or sooner when the logs grow fast. And under
load a shard that is mostly log is not surveyed while that log fills, since that indexed the whole log to find garbage that its flush drops anyway.

## Figures

The standard load on three copies, 1 ms added to each fsync, from a new store. Each figure is one run. "Before" is `a5d017a` and
"after" is `611ae92`, both without link-time optimization. Builds shared the pinned machine's disk, so its tails are noisy.

| Setting | p99 before, ms | After | The median second's p99 before | After |
|---|---|---|---|---|
| Pinned to one core, 10,000/s, 128 MiB, 40 s | 23 | 15 | 17 | 11 |
| Pinned to one core, 25,000/s, 1 GiB, 45 s* | 132 | 44 | 20 | 15 |
| One-core machines 2 ms apart, 8,000/s, 128 MiB, 42 s | 180 | 73 | 39 | 37 |
| Two-core machines, 25,000/s, 384 MiB, 42 s | 74 | 66 | 35 | 31 |

\* "After" is the governor alone on top of `a5d017a`. Between the other pairs, the commit path also got a little cheaper.

| A leader's background CPU, µs a commit | Flushes, reviews and planning | Checkpoints and dirty logs |
|---|---|---|
| 25,000/s, 1 GiB: before, after, and at `77cdc30` | 1.5, 0.7, 0.9 | 3.2, 4.0, 2.9 |
| 10,000/s, 128 MiB | 6.5, 4.9, 5.4 | 9.3, 9.4, 7.3 |

Shorter slices cost wake-ups. The last gain in the right column is from marking dirty pages only as the kernel scans. What is left
there hardly depends on the rate: it is 4,096 syncs in each checkpoint, with about five switches each.

**The target of 10 ms on one core is missed.** The seconds before the first checkpoint or flush have a p99 of 9 to 17 ms pinned, and
20 to 45 on one-core machines, so the commit path alone misses it. A checkpoint adds about 2 ms pinned. A new store's first second
has 40 to 270 ms; it creates 4,096 files then, but we did not trace it. We saw no stall every 2 s, before or after. That is how often
a segment is made at this rate, which is now paced and left a hole if time runs short.

With every checkpoint failing, replay stops at 3.6 times `checkpoint_bytes`. Offered 150,000 commits/s on one core with 128 MiB, a
partition saved 39,000 and its leader peaked at 220 MiB. It pushes back there, and only a client whose own queue is full refuses.

The library at 150,000/s on ten cores of the same busy machine had a p99 of 26 to 69 ms in four runs soon after `9201126`, without
link-time optimization, where release 0.1.0 had 10 to 15 in three. Pacing the flushes does not seem to be why: with them unpaced it
was 208 and 399. We did not find the cause, and did not measure the budget at the library's highest rates.

## Wrong guesses

- **Giving way until the deadline.** On small machines syncs are slow nearly always, often for want of a core, so the disk always
  looks congested. The first version let a checkpoint give way in proportion to its slack, and the work drifted to its last second, at
  5,000 syncs a second. Giving way now ends at half lag. Two-core machines had a p99 of 116 ms before that, and 46 and 32 after.
  One-core machines showed no gain, at 53 and 63.
- **The kernel's flusher.** A spike at about 45 s came 30 s after the first checkpoint, which is when dirty pages expire. A trace showed
  only routine write-back. It is the end of the third checkpoint, and is smaller now but still there.
- **Every log is flushed in the end.** At first, a shard that was mostly log had no survey under load at all. But only the budget
  flushes a log, and a light load never reaches it. The independent check deleted nine tenths of 48 MB and went on at 50 tiny commits
  a second: nothing came back. Our own test had a budget so small that its shard was all tables. Now a survey is put off only for a
  log that grew by an eighth since its last turn. The processor figures above are from before this.
- **Removals at the budget's pace** went 500 a second when there were few. A test caught it, and they again take the time that they have.
