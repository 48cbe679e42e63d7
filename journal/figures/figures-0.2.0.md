# The figures of 0.2.0

The number that matters is saved commits a second, per partition, while the slowest 1% wait at most 10 ms. A rate *holds* if
they do, reads' p99 is at most 15 ms, and nothing fails. With five reads a commit, three copies held 30,000 on four cores each. At 25,000 they
miss by up to 3 ms on two cores, and so does the standard load on one. **Most of the targets below are missed.** This page is about one machine:
[scale](../../docs/scale.md) has separate machines and long runs.

## Method

```sh
cargo bench -p shardroot --bench cluster -- pinned --cores 2 --rounds 3 --server OLD --server NEW \
  -- --workload customer --follower-reads --connections 4
```

Each trial starts three new copies, each held to its own cores and with 1 ms added to every fsync, and loads them over loopback
from the other cores. Commits are due at Poisson times, and a wait counts from then. Every answer is checked, and none was wrong.
The standard load puts 2 to 5 keys in distinct shards out of 4,096; `shardroot bench --help` describes the others.
`--search` finds the highest rate that holds, and `--fault` pauses or restarts a follower, or kills the leader.

The figures are of commit `7ccf4e3` unless they name another, and of 0.1.0 (`8650384`) under the same generator. The builds took turns, one trial
at a time and with new seeds, and every run is shown. The machines were 32-core AMD EPYC virtual ones with one disk. The stores' parent directory had
`chattr +T`, to keep each trial clear of the last one's deleted inodes. Runs under 60 s miss most flushes and merges, and give more
weight to a new store's slow first second.

## Three copies

Waits are p99s in ms, run by run, at 25,000 commits/s unless a row says otherwise. CPU is the leader's µs a commit.

| Load, cores a copy, length | Commits, 0.1.0 | Now | Reads, 0.1.0 | Now | CPU, 0.1.0 | Now |
|---|---|---|---|---|---|---|
| Standard, 1, 60 s | 71, 22, 19 | 13\*, 13, 11.5 | | | 30–34 | 25 |
| `customer`, 2, 60 s | 127, 90, 78 | 10.6\*, 10.9, 12.8 | 453, 655, 365 | 7.0\*, 6.4, 6.5 | 55–58 | 46–47 |
| `customer` at 30,000/s, 4, 60 s | | 8.4 | | 4.7 | | 53 |
| At 40,000/s | | 15\* | | 8.0\* | | 47 |
| At 50,000/s; 0.1.0 for 15 s | 313, 164, 90 | 1,614\*‡, 19 | 118, 93, 90 | 3,834\*‡, 12.5 | 48 | 54‡, 43 |
| `crowd`†, 4, 20 s | 144, 116, 128 | 114\*, 116 | 76, 56, 60 | 34\*, 31 | 68–69 | 67–68 |
| `fanout`, 4, 20 s | 13, 11, 16 | 10.4\*, 11.5 | 4.4, 4.3, 4.6 | 4.4\*, 4.3 | 71–73 | 59–60 |
| `customer`, 4, a follower paused for 4 s of 12 | 12, 13, 16 | 28\*, 9.2, 9.9 | 11, 22, 23 | 6.0\*, 5.1, 4.5 | 68–70 | 54–57 |

\* From a round of seven minutes in which the machine's cores waited 40 s for its host's. In the other rounds they waited 1 to 9 s.
‡ It fell behind, and 131,598 requests failed. The generator was itself 1.6 s late at p99. No request failed in any other run.
† With `--connections 10 --threads 10`. The generator was 3 ms late, and 1.1 for 0.1.0, so this partly measures it.
Elsewhere it was under 0.9 ms late, and up to 1.2 for 0.1.0.

On the standard load a follower takes 18 to 19 µs a commit, where it took 24 to 28. Each copy writes about 1,410 bytes a commit, where it wrote 1,990;
[a file system with a journal does not get that gain](../storage/fewer-bytes.md#zeros-and-the-journal). When the leader is killed under `customer` on four
cores, the longest wait is 680 ms, in one run of 6 s at 30,000/s and one at 25,000.

At `1ec0b2e`, one Python process (`python/bench.py`, copies not pinned) sends 28,000 to 30,500 messages a second at a p99 of 30 ms. With 0.1.0's
client and nodes it sent 4,500 to 4,800. `shardroot demo` is unchanged: 4.6 s, with a longest wait of 541 to 576 ms against 536 to 542.

## Targets

| Target | Result | What limits it |
|---|---|---|
| Standard load holds on 1 core | **Missed** | Short stalls, which were not traced: the median is 5 ms and the p99.9 48 to 55. `da6caee` held in two runs of three on another such machine, so a regression is not ruled out |
| 15 µs a commit | **Missed:** 25 | [What a batch costs whatever its size](../network/packets.md#what-lost), and [cache misses all along the path](../commits/commit-path.md#where-the-time-goes) |
| `customer` holds on 2 cores | **Missed** for commits, met for reads | The median is 6 ms, and each copy uses 1.1 to 1.3 of its cores. The tail was not traced; [these stalls are known](../storage/log-index.md#what-is-left-and-wrong-guesses) |
| It holds 50,000/s on 4 cores | **Missed:** 30,000 held, in one run | At 50,000 a follower uses 2.6 cores and the median is 6.4 ms, which leaves little for a slow spell. The tail was not traced |
| `crowd`: 20 ms, reads 30 | **Missed** | [Bursts of 200,000 commits/s fill the cores](../commits/ordering.md#figures) |
| `fanout`: 20 ms, reads 30 | Met, as 0.1.0 did | |
| Reads within 30 ms with a copy paused | Met: the worst second's p99 is 14 to 16 ms, where it was 62 to 93 | [It is longer during a wave of flushes, and between machines](../replication/catching-up.md#reads-while-a-copy-is-away) |
| Twice PostgreSQL's rate | **Not shown side by side** | 30,000/s is twice the rate that [PostgreSQL with two standbys](peers.md#postgresql-18) just missed on 4 cores of another such machine, where it held 12,500 |
| The library: twice RocksDB's rate | **Missed:** [1.25 to 1.7 times](#the-library), on one machine | [The disk's slow spells](../storage/fewer-bytes.md#the-librarys-rate): a commit writes as many bytes as RocksDB's |
| 5 bytes written for each committed | Met where ids rise: [about 4](#storage). **Missed** where they do not | A get can then find a key only by filters, so runs must be merged until those fit in memory |

## The library

```sh
shardroot bench --dir /tmp/d --create --fsync-delay 1ms --rate N --duration 60s --warmup 1s --scans 0
peers/run bench rocksdb --rate N --duration 60s --warmup 1s --scans 0
```

`29f4bca` and [a tuned RocksDB](peers.md#near-its-limit) took turns on 32 cores of a quiet host, for six runs each. Each went up a step after a run that held, and down after one that did not.

| Commits/s | Shardroot's p99, ms | RocksDB's |
|---|---|---|
| 150,000 | | 8.8, 9.9 |
| 200,000 | 8.1 | 7.7, 11.0, 10.8 |
| 250,000 | 9.1, 153, 8.6 | 1,114 |
| 300,000 | 211, 10.9 | |
| The median wait, ms | 4.9–5.8 | 3.5–4.2 |
| CPU µs a commit, with the generator's | 26–29 | 22–26 |
| Bytes written a commit | 1,470–1,500 | 1,440–1,550 |

So Shardroot held 250,000 in two runs of three. RocksDB held 150,000, and 200,000 in one run of three. Shardroot's generator was 1.4 to 1.9 ms late at p99,
over the 1 ms that a clean run allows, and RocksDB's 0.9. In each one's worst run they were 6 and 852 ms late.

## Storage

These are single runs of [`storage-bench`](../../docs/internals/development.md), built without LTO, on a busy machine. So the counts can be trusted, and its waits are not given.
At `6502b0d` a store with binary keys whose ids rise had 12 GB on 56 MiB. It took 25,000 commits/s with expiry and five reads a commit for 180 s, which is a sixth
of a turnover. Bytes are those that the process made dirty. The figures of 0.1.0 are over 30 minutes.

| | 0.1.0 | Now |
|---|---|---|
| Bytes written for each committed | 7.7 to 7.9 | 3.9, or 4.1 with the merges that were still due |
| Of those, by merges | 3.9 | 0.9 |
| Disk for each live byte | 1.15 to 1.38 | 1.03 to 1.07 |
| Blocks for a cold get | 1.5 to 2.0 | 1.0 |

Text keys, with or without separators, [merge as little](../storage/windows.md#ids-in-other-spellings). **Ids that do not rise across conversations miss the target of 5:**
with data far beyond memory, their merges alone write 3.6 to 3.9.

A store of 136,000 small tables has as many as 2 TB should make, which is extrapolated. These are of `c812aa7` or just after, with a warm page cache.
Those builds left padding in logs after a crash. An open now cuts it, which may add 0.4 s to a restart:

| Under 25,000 commits/s | |
|---|---|
| From `kill -9` to the first saved commit, five times | 0.40 to 0.57 s |
| The same after about ten times that rate (`6502b0d`) | 0.49 to 1.21 s: one in five **missed** the target of 1 s |
| An open after a clean close, and its memory | 0.26 s, 74 MiB |
| An observer's open and first read | 0.1 s |
| A checkpoint | 0.8 to 1.2 s |
| The start of a rebuild | 0.55 to 0.70 s |
| An incremental backup of 144 to 482 MiB | 1.8 to 3.8 s |

## What the gains cost

- The library is no faster than 0.1.0's, and its median wait is longer. At 250,000/s for 20 s it is 4.8 to 5.0 ms against 3.9 to 4.3, and the p99 is
  10.3\* and 10.6 against 7.7, 12.1 and 9.0. Its generator was 2 ms late; 0.1.0's does not say.
- After a power loss at high rates, [a restart reads more](../storage/fewer-bytes.md#logs-that-never-reach-the-disk): 2.4 s in place of 1.4, at 150,000/s.
- In a store that is read, [every copy indexes its logs](../storage/log-index.md#who-indexes), for about 2 µs a commit and a tenth more memory in them.
  In the runs of 20 s or less at 25,000/s, a copy peaks 10 to 70 MiB higher than 0.1.0's.
- [Conditions on keys that are never read again](../commits/ordering.md#figures) are ordered a fifth to a third more slowly.
- [Sending commits sooner](../network/packets.md#where-a-commits-time-goes) takes 15% more of the nodes' CPU between machines, for a median that is 1 ms shorter.
- With time windows, at `45ad527`, a scan of the latest keys takes twice as long at the median, and a deep page of edited history reads up to half as many
  blocks again. Keys whose ids do not rise gain nothing from them.
