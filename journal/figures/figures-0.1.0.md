# Figures of release 0.1.0

These measurements were in the manual of 0.1.0. They come from several builds before that release, and from different machines, so
compare rows only within a table. [Performance](../../docs/performance.md) and [scale](../../docs/scale.md) have the current figures.

## Three copies under faults

**Three copies.** The standard load at 25,000 commits/s, open-loop, with 1 ms added to each fsync and 1 GiB of history.
The nodes and the load share one 8-core virtual machine and its ext4 disk, over loopback. Ranges are over three such machines, at commit
20b6d83. The first four rows last 60 s. No run had an error or a wrong answer.

```sh
cargo bench -p shardroot --bench cluster -- faults 60    # or name some: faults 60 healthy rebuild
```

Its last two scenarios, `peak` and `idle`, need well over 24 GB of disk at that length.

| Waits, ms | p50 | p99 | p99.9 | Longest | Target |
|---|---|---|---|---|---|
| Healthy | 3.5–4.2 | 5.3–7.3 | 9–13 | 16–26 | p99 10 |
| A follower dead | 3.3–3.9 | 4.8–5.8 | 7–9 | 17–18 | p99 10 |
| A follower paused | 3.3–3.9 | 4.6–6.1 | 7–12 | 12–24 | p99 10 |
| A follower with 50 ms fsyncs | 3.4–4.4 | 5.5–8.1 | 12–25 | 23–49 | p99 10 |
| An empty node rebuilt, 3.4 to 3.9 GiB of tables in 11 s | 3.7–4.6 | 5.5–9.5 | 7–13 | 8–19 | p99 20 |
| The leader killed, or paused | | | | 532–582 | 1,000 |
| The same, at peak load | | | | 573–602 | |
| `drain` of the leader | | | | 12–20 | 50 |
| A rolling restart of all three | 3.7–5.3 | 12–42 | 30–75 | 35–80 | No error |

A p99 of 10 ms needs cores that are really there. These machines lost almost no time to their hosts. On others that lost 7% or more, it was always over 10.

Three idle nodes that answer 1,000 empty commits write 0 bytes.

[Scale](../../docs/scale.md) has a large fleet's idle costs, and the time that its commands take.

## Data beyond memory

```sh
cargo build --release -p shardroot-storage-bench
testing/storage-bench/capped.sh 512 target/release/shardroot-storage-bench \
    --dir DIR --live 12GB --memory 56MiB write steady read corners restart
```

This is the library with the binary's allocator, on AMD EPYC virtual machines with ext4 and 1 ms added to every sync.
12 GB in 32 Zipf shards on 56 MiB has about the ratios of 2 TB in 4,096 shards on 8 GiB. The process and its page cache
have 512 MiB together. Commits put 2 to 5 keys that do not compress, old ones expire by `before_seq`, and every answer is
checked. The 12 GB column has the range of three runs, on three machines at once; the others are single runs. The 40 GB and 4 GB runs had
`--shards 100 --memory 190MiB`: the first in a control group of 1,700 MiB, the second in tmpfs.

| | 12 GB, 8 cores | 1.2 GB, 8 cores | 40 GB, 32 cores | 4 GB, 14 cores | Target |
|---|---|---|---|---|---|
| Peak resident MiB, and its limit | 128 to 134 of 184 | 108 of 184 | 277 of 318 | 256 of 318 | Budget + 128 |
| `kill -9` at full load, to the first saved commit (5 times) | 0.10 to 0.14 s (one run) | 0.02 to 0.05 s | 0.07 to 0.19 s | 0.05 to 0.16 s | 1 s, no growth |
| A get of any key: blocks that the store's cache lacked | 1.5 to 2.0 | 1.0 | 2.1 | 1.0 | |
| The same: requests to the disk | 1.0 to 1.1 | 0.7 | 1.1 | | 2 |
| The latest 50 of any conversation: requests to the disk | 2.1, 2.4 (two runs) | 0 | 2.4 | | |
| Bytes made dirty for each byte committed, over 30 minutes with expiry | 7.7 to 7.9 | | | | 8 |
| Disk for each live byte, history aside, every 3 minutes of those | 1.15 to 1.38 | | | | 1.5 |

Of the 7.8, flushes take 1.0, merges 3.9, and the two logs the rest. There is no margin: over the last 17 minutes the disk itself wrote 7.7, 8.0
and 8.1. A restart at 12 GB takes about 0.1 s longer than at 1.2 GB. Memory does not grow with the data, except by a manifest
entry for each table: about 70,000 of them, or 30 MB, at 2 TB (extrapolated).

### Commits and reads together

25,000 commits/s with five reads each, for 30 minutes after 90 s of warm-up, straight after `write` at 12 GB. Nine reads in ten are of
the last second's commits, and one in ten is a scan of the latest 20. The targets are a p99 of 10 ms for commits and 15 ms for reads.
**Two machines of three met both.** Waits are in ms.

| Commit p50, p99 | Read p50, p99 | Commit p99 of each 3 minutes | Read p99 of each | The warm-up's p99s | Cores used | Stolen |
|---|---|---|---|---|---|---|
| 2.7, 7.0 | 0.23, 4.2 | 3.7 to 11.5 | 0.7 to 20 | 4.4, 0.9 | 3.4 to 5.5 | 0.00 |
| 3.2, 7.7 | 0.27, 3.9 | 5.1 to 9.3 | 1.4 to 7.1 | 8.9, 11 | 4.4 to 5.4 | 0.00 |
| 3.2, 9.8 | 0.29, **23** | 6.3 to 13.9 | 2.3 to 262 | 14, 60 | 4.2 to 5.6 | 0.00 |

The load makes about 37,000 disk reads a second. The slow stretches are those in which the same work took up to 60% more CPU time,
probably because of the hosts' other guests. The first machine had them in its last 9 minutes; before that, its commit p99 rose from 3.7 to 4.5 ms.
The other two show no trend. These ids rise with time, which spares a conversation's first scan the old runs.

At 40 GB on 32 cores, a run of 3 minutes had a p99 of 4.4 ms for commits and 0.7 for reads.

### A node that is overrun

`shardroot serve` on 8 cores, with `bench --workload customer --rate 80000` on the same machine:

| `--memory` | Length | Peak resident MiB | Limit |
|---|---|---|---|
| 64MiB, three runs | 60 s | 180 to 183 | 192 |
| 256MiB | 60 s | 364 | 384 |
| 512MiB | 60 s | 621 | 640 |
| 1GiB | 200 s | 1,095 | 1,152 |
| 1GiB, at 40,000/s, which it holds | 12 min | 1,113 | 1,152 |

### Cached reads

| At 12 GB | Median | p99 |
|---|---|---|
| A get, on 8 threads | 3.2 µs | 7.9 µs |
| The latest 50, on 8 threads | 20 µs | 58 µs |
| The head of a queue behind a million deletes (the first time: 150 ms) | 34 µs | 93 µs |
| A counter written 100,000 times | 3.0 µs | 10 µs |
| Ten keys among 100,000 range deletes (the first time: 220 ms) | 47 µs | 210 µs |

### Few descriptors

Under `ulimit -n 256` on 8 cores, with `--memory 256MiB --live 800MB write`, 4,096 shards take 207,000 commits/s in
257 MiB. In three runs, 65,536 shards take 70,000 to 81,000 commits/s in 369 to 379 MiB, of a limit of 384. That is with about
one table for each shard. As they gain more, so many shards need a larger budget.

## The network path

`cargo bench -p shardroot-server`: a lone node over loopback without TLS, 1 ms added per fsync, commits of three puts, 5 s a case.
One run on an idle 32-core AMD EPYC virtual machine.

| Case | Per second | p99, ms | CPU on the node's network threads, each | Node's peak memory |
|---|---|---|---|---|
| One commit at a time | 555 | 2.3 | 151 µs | 29 MiB |
| Commits, Rust client, as fast as it goes | 518,000 | 29 | 2.4 µs | 1,211 MiB |
| Commits, Rust client, paced | 25,000 | 7.1 | 7.2 µs | 98 MiB |
| The same over 10,000 clients | 25,000 | 6.9 | 50 µs | 386 MiB |
| Commits, unary | 120,000 | 14 | 64 µs | 384 MiB |
| Cached gets, Rust client | 942,000 | 4.9 | 1.9 µs | 71 MiB |
| Cached gets, unary | 261,000 | 7.7 | 43 µs | 475 MiB |
| Cached scans of 50 | 74,000 | 6.7 | 38 µs | 82 MiB |
| 8 MiB commits | 63 | 78 | 5 ms | 1 GiB |
| 500 clients each sending 8 MiB commits that conflict | 940 | 790 | 6 ms | 821 MiB |

Up to ten 8 MiB commits a second beside 25,000 small ones put the small ones' p99 at 27 ms. An idle node with an empty store takes
16 MiB and 0.1% of a core.

### Beyond its peak

`FLOOD_SECONDS=N cargo bench -p shardroot-server -- flood-streams flood-calls` holds a node with a 1 GiB budget to two cores of
that machine, and offers it three times its peak, open-loop. Callers give up after 10 s. Ranges are over three short runs.

| Commits come on | Peak, a second | Saved in time, a second | The rest fail after, p50 | Node's peak memory |
|---|---|---|---|---|
| 16 streams, for 30 s | 165,000–232,000 | 178,000–208,000 | 0.14 ms, in the client | 1,146–1,203 MiB |
| 10,000 streams | | 30,000–43,000 | 10–14 s | 2,703–2,883 MiB |
| Unary calls on 16 connections, for 12 s | 39,000–44,000 | 27,000–29,000 | 8–10 s | 700–943 MiB |
| Unary calls on 10,000 connections | | 7,000–11,000 | 4 s | 1,459–1,562 MiB |

A node mostly pushes back, and refusals are quick only where a client's own queue is full. Saved commits wait 5 to 8 s at the
median. Each connection that is pushed back holds up to 170 KiB beyond the budget. So share clients, and bound what they have
in flight with `queue_bytes`.

## Observers

On 8-core AMD EPYC virtual machines with shared hosts, at commit 73601ea, under the standard load at 25,000 commits/s with
1 ms added to each fsync. The command makes a store of 4 million commits. Each round then runs the load for 60 s alone, and
for 60 s in company. Three rounds take about eight minutes; allow 30 GB.

```sh
cargo bench -p shardroot --bench observers -- --followers 8 --watchers 4 --readers 4 --backup \
    --preload 4000000 --duration 60s --rounds 3
```

Lag runs from a root's return to the arrival, through a pipe, of a line that covers it. Ranges are over two rounds on
each of two machines, with full backups running. No line said stale.

| Observer | Lag p50 | Lag p99 | Worst | CPU, of one core | Memory |
|---|---|---|---|---|---|
| `observe --follow` | 2.6–2.7 ms | 5.2 ms | 8 ms | 1–2% | 10 MiB |
| `watch`, all shards | 2.9–3.1 ms | 5.6–6.0 ms | 19 ms | 10–14% | 41 MiB |
| 200 scans a second, of random shards | 4.2–4.6 ms | 27–67 ms | 260 ms | 20–23% | 126–143 MiB |

The cost to commits of those 16 observers, and of full backups that run back to back onto the store's own disk. The target
is a rise of less than 20%.

| | p99 alone, ms | p99 in company, ms | Rise in p99 | Backups copied, MB/s |
|---|---|---|---|---|
| Those four rounds | 4.9, 4.7, 4.0, 4.1 | 4.8, 4.6, 4.1, 4.1 | -2, -2, 2, 0% | 127, 132, 135, 193 |
| Three rounds on 32 cores, at 20b6d83 | 3.8, 3.7, 3.8 | 4.0, 3.9, 4.1 | 6, 5, 9% | 178, 202, 180 |
| The disk capped at 200 MiB/s | 4.8, 5.0, 4.7 | 5.5, 5.0, 5.3 | 15, 1, 13% | 66, 108, 82 |
| No company in either half | 4.3, 4.4 | 4.4, 4.6 | 1, 4% | |

On the capped disk, p99.9 rose from 6 to 30 ms in the first round. At 100,000 commits/s, incremental backups with a prune after
each and no other observer raised p99 by 13%, and copied 203 MB/s (one round of 40 s).

[Backup](#backups) has the times of `observe`, `get`, `prove`, `verify`, `dump` and `watch` on closed stores.
After `kill -9`, with 15 s of commits since the checkpoint, `observe` took 0.2 s and `get` 0.3 s, in 100 MB (one run,
on a busy 32-core machine).

## Backups

    crates/backup/benches/timings.sh target/release/shardroot /var/tmp COMMITS SHARDS

Seconds, on an 8-core AMD EPYC virtual machine with ext4. The store holds the standard load, which does not
compress. It is closed and in the page cache, and the place is a folder on the same disk. The middle column is two
runs, and the others one each.

| | 2,000 commits, 64 shards | 6 million, 4,096 shards | 2 million, 65,536 shards |
|---|---|---|---|
| Tables and logs; history | 1 MB; 2 MB | 2.8 GB; 3.4 GB | 1.1 GB; 1.2 GB |
| `cat` of everything, eight at once | 0.02 | 0.3 | 0.4 |
| `cp -r` of the tables and logs, and a sync | 0.01 | 2.0–2.3 | 3.3 |
| First backup, with `--skip-history` | 0.02 | 1.9–2.1 | 1.2 |
| First backup, with all history | 0.04 | 5.6–5.8 | 2.7 |
| Nothing has changed | 0.01 | 0.04 | 0.25 |
| After one put | 0.02 (9 kB) | 0.07–0.11 (28 kB) | 0.37 (116 kB) |
| After a tenth more commits | 0.02 | 1.6–1.9 (0.7 GB) | 1.5 (0.2 GB) |
| `check` of all three | 0.02 | 2.0–2.3 | 1.4 |
| `prune` to the newest | 0.01 | 0.8–0.9 | 0.3 |
| `restore` | 0.05 | 3.2–3.3 | 16 |
| `restore` by replaying every commit | 0.06 | 13–15 | 13 |
| `observe`, `get` or `prove` | 0.01 | 0.02–0.03 | 0.06–0.09 |
| `verify` | 0.02 | 2.1–2.3 | 1.1 |
| `dump` | 0.02 | 4.0–4.1 | 3.2 |
| `watch` of every commit | 0.03 | 14–17 | 5.1 |

A restore syncs each file by itself, which is most of its time with 65,536 shards. `watch` uses one core. Nothing
near 2 TB has been measured, nor any S3 server but one on loopback.

## The model and the cluster storms

These larger searches found no failure. All but the last are with `--commit-below 0`, in which the entries that
leaders and changes of voters make stand for commits.

| `--nodes` | `--voters` | `--campaigns` | `--restarts` | `--changes` | States |
|---|---|---|---|---|---|
| 3 | 3 | 3 | 3 | 0 | 27,537,659 |
| 3 | 3 | 2 | 2 | 1 | 15,997,766 |
| 3 | 2 | 2 | 2 | 2 | 78,058,737 |
| 4 | 3 | 2 | 1 | 1 | 35,668,340 |
| 4 | 3 | 1 | 2 | 1 | 6,665,160 |
| 4 | 3 | 1 | 1 | 2 | 20,171,494 |
| 3 | 3 | 2 | 1 | 1 | 7,459,679 |

Four nodes with two restarts and two changes is too large to finish. The model leaves out creation, forced recovery
and images; only the simulation covers those.

100,000 storms pass, in about six minutes on 8 threads. They hold 16 million saved commits, 10 million linearizable reads, 45
million observer polls, 315,000 elections, 22,000 installed images, and about 41,000 attempts at each kind of fault.

## The library, the network and other stores

The number that matters is saved commits a second, per partition, while the slowest 1% wait at most 10 ms. In runs of
60 s, Shardroot as a library holds 350,000, and 400,000 in one round of three. A tuned RocksDB holds 250,000. That is 1.4 times
its rate, and **short of the target of twice it.** At RocksDB's 250,000, Shardroot's p99 is under half of its.

![The slowest 1% of waits against load. Waits above a second are drawn at the top edge](latency.svg)

### Method

- **Machines.** One 32-core AMD EPYC virtual machine with 125 GiB and one ext4 disk with no journal, unless a table says otherwise.
  Builds and tests ran on a third of its cores at times. 1 ms is added to every fsync. The generator and all nodes share the machine, over
  loopback. Such machines differ: on one with a slower disk, 400,000 commits/s could not be held for more than 30 s.
- **Load.** Each commit puts 2 to 5 keys in distinct shards out of 4,096, drawn Zipf(0.99): one value of 250 bytes
  and the rest of 40. Commits are due at Poisson times, and a wait counts from then. A peak is closed loop, with
  8,192 in flight. Answers are checked, and none was wrong.
- **Settings.** Shardroot's defaults, at commit `4b738bc`, or `3ee22a0` at 200,000, 250,000 and 400,000 commits/s in the library.
  [peers/README.md](../../peers/README.md) has the peers'.
- **Runs** start on a new store. One of 60 s has checkpoints, flushes and the first merges, but not the steady state of
  compaction, which flatters every system. Ranges are over alternating rounds, and a lone figure is one run.

### Targets

| Measure | Target | Result | | What limits it |
|---|---|---|---|---|
| Library: highest rate with p99 ≤ 10 ms | 2× RocksDB | 1.4× | Missed | The disk's slow spells, at 700 MB/s. A commit's bytes go to its record, its shards' logs and then tables |
| Library: peak | Ahead of RocksDB | 1.07–1.17× | Met | The disk, at 1.4 GB/s |
| Library: CPU at 25,000/s | Half of RocksDB's | Level | Missed | An append to each dirty shard is a quarter of it, and hashing a tenth |
| Three copies: highest rate with p99 ≤ 10 ms | 2× Valkey's peak, so 298,000/s | 150,000/s. The peak is 2.4–2.7× Valkey's | Missed | The three copies share one disk |
| Cached reads | Level with RocksDB | Gets 1.04–1.07×, scans 1.4–1.6× | Met | |
| Cold reads | Level with RocksDB | Gets 0.88–0.90×, scans 1.5–1.8× | Gets missed | Not found. Smaller blocks did not help |
| 65,536 written shards against 64 | 0.9× | About 0.2× at the peak | Missed | A batch's commits share no appends, and files outnumber descriptors |
| Customer load on 4 cores at 16,000 IOPS | Holds for 30 minutes | The rate holds, at a p99 of 21 to 23 ms, where about 13 is allowed | Missed | Cold reads and a leader that is two thirds busy |

### The library beside RocksDB 11.8

```sh
peers/run --systems shardroot,rocksdb --parts ladder --rates 200000,250000,300000,350000,400000
peers/run --systems shardroot,rocksdb --parts ladder,peak --rates 25000 --duration 30s
```

Three rounds each. Waits are in ms, and CPU includes the generator's.

| Commits/s | Run | System | p50 | p99, by round | p99.9 | CPU µs a commit | Disk bytes a commit |
|---|---|---|---|---|---|---|---|
| 25,000 | 30 s | Shardroot | 2.5–2.6 | 3.5, 3.7, 3.7 | 4 | 22–25 | 1,890 |
| | | RocksDB | 2.2–2.3 | 5.6, 6.0, 5.6 | 8–9 | 22–25 | 970–990 |
| 200,000 | 60 s | Shardroot | 2.4–2.5 | 3.5, 3.6, 3.5 | 6–8 | 20–21 | 1,790 |
| | | RocksDB | 2.7–2.9 | 8.4, 8.4, 7.5 | 14–17 | 18–19 | 1,530 |
| 250,000 | 60 s | Shardroot | 2.5 | 3.8, 3.8, 4.3 | 7–10 | 20 | 1,840 |
| | | RocksDB | 3.0–3.3 | 8.4, 9.6, 8.9 | 16–17 | 17–20 | 1,570 |
| 300,000 | 60 s | Shardroot | 2.4–2.5 | 4.3, 6.3, 4.6 | 9–12 | 19–20 | 1,890 |
| | | RocksDB | 3.2–3.5 | Falls seconds behind | | 19–20 | 1,630 |
| 350,000 | 60 s | Shardroot | 2.5–2.6 | 6.8, 6.3, 6.1 | 12 | 20 | 1,940 |
| 400,000 | 60 s | Shardroot | 2.7–3.2 | 12.0, 20.5, 7.3 | 13–35 | 20–24 | 1,940 |
| Peak: 764,000–799,000 | 30 s | Shardroot | 7–8 | 48, 21, 36 | 30–107 | 17–19 | 1,880 |
| Peak: 656,000–748,000 | | RocksDB | 8–10 | 48, 45, 48 | 76–88 | 19–20 | 2,190–2,280 |

RocksDB's settings were tuned at 150,000 commits/s, and others might keep it from falling behind at 300,000. In a run of 50 s that ended
before it did, its p99 there was 13.5 ms.

An added sleep makes overlapping syncs look free. So these are three rounds of 60 s on 8-core machines whose disks are capped at 16,000 IOPS:

| Commits/s | Shardroot's p99, ms | RocksDB's |
|---|---|---|
| 100,000 | 4.3, 4.3, 5.1 | 9.7, 8.8, 9.2 |
| 150,000, on a quicker machine | 3.8, 3.8, 4.1 | 6.3, 6.1, 7.8 |

From 200,000 commits/s up, Shardroot's process took 880 to 1,070 MiB, and RocksDB's 600 to 1,250. RocksDB does less for each
commit: it keeps no log or root for each shard, and its readers can see data that is not yet durable.
[The journal](../commits/commit-speed.md) measures what the shard logs cost.

**Reads** of a million compacted commits, on eight threads, at commit `20b6d83`. Three rounds.

```sh
peers/run --systems shardroot,rocksdb --parts reads --read-commits 1000000
```

| Thousands of reads a second | Shardroot | RocksDB |
|---|---|---|
| Get, cached | 2,909–2,985 | 2,708–2,864 |
| Get, cold | 71–75 | 80–85 |
| Latest 50, cached | 595–640 | 405–429 |
| Latest 50, cold | 29–31 | 17–20 |

### Through the network

```sh
peers/run --systems shardroot-cluster --parts ladder --rates 25000,100000,150000,200000 --duration 30s --rounds 2
```

| Commits/s on three copies | p50 | p99, by round | p99.9 | Nodes' CPU µs a commit | Nodes' memory, MiB |
|---|---|---|---|---|---|
| 25,000 | 3.5 | 4.8, 4.9 | 6–8 | 92–94 | 1,370 |
| 100,000 | 3.2 | 5.0, 4.9 | 9–11 | 66–68 | 2,400 |
| 150,000 | 3.6–3.7 | 6.2, 5.4 | 9–12 | 66–69 | 2,460 |
| 200,000 | 3.9–4.0 | 11.8, 27.6 | 20–48 | 64–65 | 2,630 |

The first two peaks below are three alternating rounds of 15 s. The other figures are single runs of 8 s. The
baseline is the library at commit `af65eb8`, which synced every dirty shard before each record.

```sh
peers/run --systems shardroot-cluster,valkey,etcd,baseline --baseline OLD/shardroot \
  --parts ladder,peak --rates 5000,25000 --duration 15s
```

| System | p99 at 5,000/s | p99 at 25,000/s | Peak commits/s | Servers' CPU µs a commit at the peak |
|---|---|---|---|---|
| Shardroot, three copies | | above | 353,000–400,000 | 41–43 |
| Valkey, three nodes | 9.3 ms | 12 ms | 148,000–152,000 | 12–13 |
| etcd, three members | 16 ms | 70 ms | 30,600 | 182 |
| The baseline, no network | 17 ms | cannot hold it | 14,400 | 515 |

[The network path](#the-network-path) has one node, unary calls, 10,000 connections and overload. [The first section](#three-copies-under-faults) has
waits during faults, and [scale.md](../../docs/scale.md) has separate machines.

### The customer load

Two runs of 30 minutes at commit `4b738bc`, each on three 4-core machines with disks capped at 16,000 IOPS and the kernel's default
settings. Each node, its observer and their page cache had 4 GiB. Backups ran back to back from one replica to S3, and the load came from another machine.

```sh
shardroot serve --cluster c --memory 1GiB --history 512MiB --pin-cap 3GiB --fsync-delay 1ms ...
shardroot bench --addr A,B,C --workload customer --follower-reads --warmup 5s --duration 1800s
```

| Round trip, ms | Commits/s, reads/s | Commit p50, p99, p99.9 | Read p50, p99 | The p99s allowed | Backups |
|---|---|---|---|---|---|
| 1.7 | 24,999, 124,996 | 8.1, 23, 328 | 6.8, 18.4 | 13.4 and 18.4 | 150 |
| 0.9 | 24,998, 124,994 | 7.3, 21, 237 | 6.0, 30 | 11.7 and 16.7 | 105 |

Waits are in ms. There was no error or change of leader, the tables grew to 13.1 GiB, and a node took at most 1,133 MiB. The median second's
commit p99 rose by about 2 ms once reads went to the disk. A few stalls lasted 0.3 to 1.2 s.
[Storage](#commits-and-reads-together) has a lone store at the customer's ratio of data to memory.

### Other traffic

The library at commit `20b6d83`, at 25,000 commits/s unless a row says otherwise, with a limit of 20,000 open files. Three runs of 6 s, on a slower
32-core machine whose host was busy during the first and the last.

```sh
shardroot bench --dir d --create --fsync-delay 1ms --warmup 2s --duration 6s --workload NAME
```

| Workload | p50 | p99, by run | CPU µs a commit | Memory, MiB |
|---|---|---|---|---|
| `even` | 4.2–4.3 | 6.7, 6.8, 6.8 | 56–58 | 150 |
| `even --shards 64` (peaks 310,000, 418,000 and 94,000/s) | 3.2–3.5 | 4.9, 5.4, 4.8 | 25–28 | 140 |
| `even --shards 65536` (peaks 65,000, 88,000 and 85,000/s) | 4.6–6.1 | 264, 9.7, 6.7 | 95–158 | 260 |
| `hot`: nine commits in ten on one shard | 3.7–4.7 | 7.9, 6.0, 6.2 | 37–57 | 110 |
| `bursts` of eight times the mean | 4.8–6.2 | 30, 16, 14 | 42–55 | 160 |
| `queue` | 3.1–4.0 | 6.2, 4.6, 5.2 | 36–49 | 110 |
| `conditions`: one in ten conflicts | 4.7–5.8 | 9.5, 7.4, 12.2 | 56–81 | 140 |
| `wide --rate 300`: hundreds of shards a commit | 5.6–6.8 | 16, 14, 901 | 4,500–8,600 | 110 |
| `big --rate 5000`: one value in a thousand is 8 MiB | 3.4–68 | 67, 43, 610 | 142–252 | 380–450 |

Small commits wait behind an 8 MiB value, since batches are saved in order.
