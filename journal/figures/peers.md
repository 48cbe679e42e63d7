# Giving the peers their best form

## The problem

A win over a badly set up peer is worth nothing, and the first setup of each peer was bad in some way that
its own output did not show. All figures are single 3 s runs of the standard load with 1 ms added to each
fsync, on an idle 32-core EPYC VM unless they say otherwise. They served to choose settings, not to compare
systems: they see almost no compaction.

## RocksDB 11.8

The `rocksdb` crate's default build has no SSE4.2, so RocksDB checksums in software. I found that in its build
script, not in a figure. `peers/run` builds it for the machine's own CPU.

| Writers, groups of 64 | Peak commits/s | p99 at 200,000/s | CPU µs a commit there |
|---|---|---|---|
| 8 | 353,000 | 5.4 ms | 16.6 |
| 16 | 573,000 | 5.3 ms | 17.8 |
| 16, groups of 256 | 647,000 | | |
| 32 | 739,000 | 5.6 ms | 18.4 |
| 64 | 808,000 | | |
| 8, `unordered_write` | 974,000 | 4.8 ms | 15.2 |
| 16, `unordered_write` | 748,000, with a 1.2 s stall | 5.2 ms | 15.8 |

No one setting is best, so the number of writers follows the rate that is asked for. Those runs capped
background writes at 400 MiB/s, which is the likely cause of the stall; the cap now applies only up to
200,000 commits a second.

`unordered_write` is faster still, but it lets a reader see part of a commit, which is the very thing that
this store exists to prevent. It is off, and `shardroot-peers bench rocksdb --unordered` turns it on.

I expected RocksDB to hold about 75,000 a second at a p99 of 10 ms, as an earlier trial of 20 s runs had. In
these short runs it holds 200,000 with room to spare.

### For a minute

Those settings were chosen on runs that end before compaction starts. Over 60 s RocksDB's p99 was 9.7, 17 and 27 ms at
100,000, 150,000 and 200,000 a second, and had we stopped there we could have claimed twice its rate. So we tuned it
again: single runs of 60 s at 150,000 a second, on an 8-core VM whose host was often busy.

| Settings | p99 ms, run by run |
|---|---|
| As they were: background writes capped at 400 MiB/s, and synced each MiB | 66, 67, 1,876 |
| Universal compaction | 541 |
| 250 MiB/s, synced each 256 KiB | 15.8 |
| Direct I/O for flushes and compaction | 14.1 |
| Direct I/O at 250 MiB/s | 13.0, 999 |
| Universal, at 200 MiB/s and each 256 KiB | 13.2 |
| Eight files in level 0, files of 16 MiB, 200 MiB/s, each 256 KiB | 11.7 |
| The same with direct I/O and each MiB | 52, 2,130 |
| Universal with direct I/O at 200 MiB/s | fell behind, 1,040 |

The host's noise is larger than most of these differences. We took the best run's settings, with the cap in proportion to
the rate. On 32 cores its p99 is now 6, 9.5 and 14 ms at those three rates.

### Near its limit

Single runs of the standard load on a quiet 32-core EPYC VM, each a change from the settings above.

| Commits/s, length | Change | p99 ms |
|---|---|---|
| 150,000, 35 s | None (12 writers) | 7.6 |
| | Four writers | 67 |
| | `manual_wal_flush` | 7.6 |
| | 900 background bytes a commit, not 1,400 | 7.7 |
| | Direct I/O for flushes and compaction | 9.1 |
| | Memtables of 32 MiB | 8.3 |
| | No recycled logs | 16 |
| 200,000, 60 s | None (16 writers) | 8.6 |
| | 1,000 background bytes a commit, and later stalls | 8.7 |
| | **32 writers, twelve memtables of 64 MiB, 16 files in level 0** | 7.5 |
| 250,000, 60 s | None (20 writers) | 9.4 |

The row in bold is now the default, on the strength of that one run. Its limit was not found: on this machine RocksDB
holds at least 250,000 a second, where the same settings gave 14 ms at 200,000 on another. The machine matters more than
any setting tried, so a ratio means something only when both sides alternate on one machine.

## PostgreSQL 18

The customer load on a primary and two standbys with quorum commit, each held to its own cores, on that VM. Single runs;
every answer was right.

| 4 cores, 20,000/s, 8 s | p50 / p99 ms |
|---|---|
| Eight writers, four readers | 7.6 / 13.4 |
| Four writers; sixteen | 7.7 / 14.1; 7.6 / 15.0 |
| Two writers, two readers | 10.3 / 25.3 |
| **Eight writers, two readers** | 7.8 / 12.9 |
| `commit_delay` of 200 µs | 8.9 / 17.2 |
| No statistics or full-page writes, and a slow WAL writer | 8.3 / 14.0 |
| Reads on the standbys, which needs `remote_apply` on both | 13.3 / 28.0 |

| 60 s | Holds: p99 / read p99 ms | Does not |
|---|---|---|
| 4 cores | 12,500/s: 9.5 / 1.7 | 15,000/s: 10.2 / 1.9 |
| 2 cores, four writers | 7,500/s: 9.1 / 1.7 | 10,000/s: 11.2 / 2.3 |

So take its limits as just under 15,000 and 10,000 a second. It keeps up with 30,000 on 4 cores for 8 s, at a p99 of
26 ms: what ends the rate that holds is latency. The primary syncs before it sends, so the two syncs are in series, and the
median is already 5.6 ms at 10,000 a second. Its three servers spend about 200 µs a commit together.

## Valkey 9.1

The last `WAITAOF` of every run took a second. A replica seems to report a sync only when it is next asked,
or on a one-second timer, so a group's wait ended only once a later group asked again. One more connection now
repeats a `WAIT` that cannot succeed, which keeps the primary asking. On a busy machine at 5,000/s, that took
p99 from 60 to 13 ms with two writers, and changed nothing with 16.

| Writers, groups of up to 2,048 | Peak commits/s | p99 at 10,000/s |
|---|---|---|
| 2 | 26,000 | 20 ms |
| 4 | 45,000 | 20 ms |
| 16 | 72,000 | 15 ms |

Those runs sent one `MSET` per commit. One `MSET` per group is as atomic, and is now used: the
servers' CPU at the peak was 16 µs a commit with it, on the busy machine, against 23 without. Even at 2,500/s its p99 was 10.7 ms: the primary
syncs before it sends, so the two syncs are in series.

## etcd 3.4

Go makes its own system calls, so the preloaded delay does not reach it. strace with a seccomp filter stops
only the syncs, at the price of a little more than the 1 ms. With many commits in one transaction it peaks at
19,000 a second, whether groups hold 64 or 512. At 1,000 a second its p99 was 9.1 ms with four writers and
10.8 ms with 16.
