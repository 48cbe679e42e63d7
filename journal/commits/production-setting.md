# One setting for every headline

## The problem

Our figures came from tmpfs, from ext4 with no journal, from runs of a minute or less, and from plain partitions. Each of those flatters. A store refuses a disk with no journal, a short run has few flushes,
and users call a pool with groups. So rows that held in the manual missed in use.

`testing/production` is now the only source of a headline. It replaces the `pinned` benchmark. It is in Python so that it needs no build, and can time any two binaries in turn.

| It has | Because |
|---|---|
| A file system for each copy, on a loop device in memory, with its journal's thread on the copy's cores | Copies that share one journal wait for each other's syncs |
| 1 ms added to each fsync | The image is in memory. A sleep makes overlapping syncs look free, so `--images` can name a real disk |
| Two generators, one after the other | A new store's first five seconds count, but have other causes than the rest |
| A mark on runs whose generator was late, or whose host withheld cores | Those measure the machine, and must be neither dropped nor believed |

## What the slowest commits of 797f5fd2 waited for

A study laid stage timestamps over a scheduler trace, at 25,000 commits/s. These are percentages of the wait beyond a median commit's, among the slowest hundredth, in three runs.
[tail-study.patch](../patches/tail-study.patch) has its switches and scripts.

| The thread that the commit needed was | 1 core, `standard` | 2 cores, `customer` |
|---|---|---|
| Running, through a backlog | 36, 34, 30 | 42, 30, 37 |
| Runnable behind another commit or network thread | 33, 30, 26 | 17, 24, 22 |
| Runnable behind a flush, merge or checkpoint | 28, 34, 22 | 3, 14, 8 |
| Runnable behind reads | 0 | 3, 7, 6 |
| Runnable while the other core idled | | 19, 10, 9 |
| Blocked on the disk or its journal | 1, 1, 1 | 0, 0, 2 |
| In the client | 4, 5, 21 | 14, 13, 13 |

**The tail is a queue for the core.** We had blamed the journal. These are that study's switches, each beside the parent on one core of a crowded machine, where the parent's own p99 wandered from 10 to 27 ms.

| Switch | Steady p99, ms | Verdict |
|---|---|---|
| Background threads in `SCHED_IDLE` | 102 to 17.0; 26.1 to 10.3; 24.8 to 9.4 | A gain, but the prototype needed root |
| A log is synced at every fourth checkpoint | 27.0 to 18.7; 27.6 to 25.7 | A quarter fewer writes |
| The record is written with `O_DIRECT` | 17.4 to 13.8 | Small |
| Logs and tables are written back, and synced once | 15.2 to 16.1 | No |
| Background work yields to slow batches | 16.4 to 25.2 | Worse |
| Followers flush in turn | 14.4 to 26.2 | Worse |
| Real-time commit threads | 7.3, unpaired | On two cores, 187,762 requests failed |
| Reads at nice 10 | | Reads' p99 rose to 20 and 68 |

## Where its CPU went

A second study took these, in µs a commit, under `customer` with groups at 25,000/s on two cores and tmpfs. The floor is a probe that does the least that three copies must, at 100,000/s.
[cpu-study.patch](../patches/cpu-study.patch) has its switches. Together they took a follower from 36 µs to 28 at 50,000/s.

| | Leader | Follower | Floor |
|---|---|---|---|
| Messages: TCP, h2, tokio, Raft | 19.4 | 14.3 | 1.1 |
| Decode, admit, order | 14.2 | 0.6 | 0.4 |
| Hashing | 2.3 | 2.2 | 0.7 |
| Shard logs | 4.4 | 4.8 | 1.6 |
| Record, sync, hand-offs | 6.8 | 6.0 | 0.9 |
| Memtable and index | 5.3 | 5.3 | 0.4, unordered |
| Flushes, merges, checkpoints | 6.9 | 8.7 | About 2 |
| Reads | 0 | 21.0 | About 2 |

Much of it is a cost for each second, and not for each commit: at 8,000 commits/s a node already filled a core.
