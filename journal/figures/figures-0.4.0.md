# What 0.4.0 measured on one machine

The new build is `993a28c4`. [The manual](../../docs/performance.md) has the method. Two builds ran in turn, three times, and no run was dropped or repeated. No answer was wrong.
The later fixes of bugs 840 and 860 were not timed here. Waits are in ms.

A shell script started the pinned nodes, and gave the load 20 cores. It used the default client for `standard`, ten connections and threads for `crowd`, six above 25,000/s, and otherwise four connections.
*Late* is the generator's p99, and *host* the seconds that all cores waited for their host. CPU is the range over copies and runs, in µs a commit, without helper processes.

## Against 0.3.0

Runs of 60 s, on ext4 with no journal.

| Cores, load, commits/s | Build | Median | p99 | p99.9 | Reads' p99 | CPU | Late | Host |
|---|---|---|---|---|---|---|---|---|
| 1, `standard`, 25,000 | `25a65f45` | 9.7, 7.9, 7.2 | 55, 20, 25 | 92, 30, 46 | 14, 9.3, 8.1 | 26–33 | 0.6, 0.5, 0.5 | 0.2, 0.1, 0.1 |
| | New | 4.9, 4.8, 4.5 | 9.0, 8.3, 6.6 | 71, 74, 50 | 3.3, 2.7, 2.0 | 18–25 | 0.7, 0.7, 0.6 | 0.4, 0.1, 0.1 |
| 2, `customer`, 25,000 | `25a65f45` | 6.9, 8.0, 7.0 | 11.9, 16.3, 12.2 | 16, 23, 23 | 7.7, 12, 7.9 | 49–55 | 0.7, 0.8, 0.7 | 0.4, 0.3, 0.2 |
| | New | 4.4, 4.4, 4.1 | 9.5, 9.7, 7.4 | 37, 28, 17 | 6.7, 9.0, 5.7 | 51–53 | 0.8, 0.8, 0.7 | 1.4, 1.3, 0.3 |
| 4, `customer`, 60,000 | `25a65f45` | 17, 22, 11 | 61, 76, 191 | 136, 181, 401 | Refused in each | 51–55 | 2.2, 1.8, 1.1 | 18, 7.4, 1.0 |
| | New | 13, 7.7, 5.5 | 78, 53, 16 | 132, 76, 34 | Refused, 465, 13 | 35–48 | 1.5, 1.1, 0.8 | 54, 12, 0.6 |
| 4, `customer`, 40,000 | New | 4.7, 4.1, 4.3 | 11.6, 8.5, 8.2 | 20, 18, 23 | 8.9, 5.5, 5.0 | 41–52 | 0.9, 0.7, 0.7 | 13, 0.4, 0.4 |

At 60,000/s, 1,247,186, 1,292,817 and 972,094 requests failed with 0.3.0, and 498,470 in the new build's first run. On one and two cores the medians and p99 fell,
but **the p99.9 was worse in four pairs of six**, and `customer` on two cores costs as much CPU as before.

## Against the first version

One node that is not pinned, in runs of 5 s, as in [baseline](../commits/baseline.md), each build with its own generator. This section and the next are from a second machine.
The host's figure was 44, 2.9 and 0.8 s in the old build's rounds of 27 s, and 8.3, 2.7 and 3.3 in the new one's of 460 s, which include the next section.

| Load | Build | Commits/s saved | Median | p99 | Late |
|---|---|---|---|---|---|
| 1,000/s | `af65eb8`, `--carry-limit 0` | All | 8.0, 8.0, 7.4 | 12.1, 12.2, 11.2 | Not reported |
| | New, the same flags | All | 8.1, 7.9, 8.2 | 12.9, 12.0, 12.4 | 0.5 |
| | New, defaults | All | 2.5, 2.6, 2.6 | 3.7, 4.0, 3.8 | 0.5 |
| 25,000/s | `af65eb8` | 13,784, 16,511, 17,641 | 2,753, 1,778, 1,565 | 4,112, 2,654, 2,146 | |
| | New, the same flags | 10,720, 11,846, 12,837 | Failed, failed, 2,114 | 68,604, 63,125 and 58,158 failed | 2.0–2.5 |
| | New, defaults | All | 3.1, 3.2, 3.0 | 4.4, 4.6, 4.3 | 0.6–0.7 |
| `--peak` | `af65eb8` | 11,930, 11,903, 14,338 | 627, 618, 528 | 795, 664, 561 | |
| | New, the same flags | 17,384, 15,373, 15,261 | 430, 485, 489 | 569, 582, 594 | 1.8–2.1 |
| | New, defaults | 338,853, 327,722, 337,707 | 24, 24, 24 | 29, 30, 30 | 0.8–0.9 |

So the gain depends on the copy in the record. Without it, the new build saves fewer of 25,000 commits a second than the first did, and fails the rest.

## The new build alone

The manual has these runs' lengths, medians and p99. The rate of 35,000 was chosen after 40,000 had missed, and no rate between them was tried.

| Run | p99.9 | CPU | Late | Host |
|---|---|---|---|---|
| `customer`, 35,000/s | 24, 18, 21 | 44–51 | 0.7 | 0.3–0.5 |
| `history` | 29, 12, 17 | 49–53 | 0.7 | 0.1–0.2 |
| `edits` | 34, 21, 25 | 47–50 | 0.7 | 0.1–0.2 |
| `fanout` | 20, 19, 18 | 52–53 | 0.7 | 0.2–0.3 |
| `crowd` | 119, 122, 123 | 56–61 | 1.1, 1.2, 1.2 | 0.3–0.4 |
| The library, with medians of 4.2, 4.0 and 4.3 | 21, 12, 12 | | 1.6, 1.5, 1.5 | 0.1–0.2 |
| `standard`, with a journal | 63, 76, 56 | 16–22 | 0.6 | Under 0.1 |
| `customer`, with a journal | 70, 63, 52 | 43–49 | 0.8, 0.6, 0.6 | 1.2, 0.1, 0.1 |

The journalled ext4 was a new sparse loop file of 20 GB in each round, shared by the three copies. Whether the journal, the loop device or the shorter run made it miss is not known. Four cores were not run there.

Groups ran `customer` at 25,000/s on two cores a copy for 15 s, after plain commits in each round. Both had a catalogue on the load's cores. The host's figure was under 0.1.

| | All three copies' CPU | Median | p99 | Reads' p99 | Late |
|---|---|---|---|---|---|
| Plain | 147, 135, 135 | 4.0, 3.7, 3.6 | 10.2, 8.9, 7.4 | 5.0, 4.1, 3.7 | 0.7 |
| `--groups 1000` | 151, 147, 150 | 4.1, 3.9, 4.0 | 7.2, 6.4, 8.4 | 4.9, 4.5, 4.9 | 0.8 |

The p99 varies too much to judge 5%.

## Builds on the way

These were in the manual. The peers were not run again, and these figures miss the targets of four times PostgreSQL's rate and twice RocksDB's.

### Three copies

Waits are in ms, run by run, at 25,000 commits/s unless a row says otherwise. The first two rows are of `2dbc93a8`, by `cargo build --release`.
The others are of 0.3.0.

| Load, cores a copy, length | Median | p99 | Reads' p99 |
|---|---|---|---|
| Standard, 1, 60 s | 5.5†, 5.1, 4.9† | 15.6†, 10.05, 8.3† | 3.8†, 2.6, 2.6† |
| `customer`, 2, 60 s | 4.5†, 4.7, 4.4† | 13.4†, 11.1, 9.3† | 9.8†, 9.1, 8.9† |
| `history`, 2, 40 s | | 32 | 146 |
| `edits`, 2, 40 s | | 20 | 11 |
| `fanout`, 4, 40 s | | 18 | 6 |

† The host was busy.

On the standard load a leader takes 25 to 29 µs a commit, and a follower 19 to 22, each with its helper process. Under `customer` each copy takes 52 to 56.
When the leader is killed, the longest wait under `customer` on 2 cores is 35 to 265 ms, and the most if its heir has just restarted.

### Four cores a copy

These are runs of 60 s, of the commit and read paths of `692712e8` with thin LTO. No request failed. The rows on tmpfs are from an Intel Xeon
that had other work, which a busy loop at idle priority kept off the pinned cores. That also spares a core its waking, so they are a best case.

| Load | Storage | Median | p99 | Reads' p99 |
|---|---|---|---|---|
| `customer`, 30,000/s | One disk | 4.4 | 7.4 | 5.0 |
| 40,000/s | | 5.0 | 10.5 | 7.2 |
| 60,000/s, 55 s, fat LTO | | | 50, 19, 58 | 217, 20, 100 |
| 60,000/s | tmpfs | 3.4, 3.0, 3.0 | 8.1, 6.4, 6.8 | 11.4, 8.4, 8.4 |
| 80,000/s | | 4.0 | 23 | 239 |
| `crowd`, 25,000/s, with the generator 1.7 ms late | | 2.7 | 29 | 21 |

### On a crowded host

These three runs of 60 s are of `e49a4f9c`, by `cargo build --release`. The cores waited for their host for 15, 6 and 6% of their time.

| Load, cores a copy | p99 | Reads' p99 |
|---|---|---|
| Standard, 25,000/s, 1 | 71†, 67†, 18† | 19, 27, 6.9 |
| `customer`, 25,000/s, 2 | 53†, 35†, 43† | 143, 34, 32 |
| 40,000/s, 4 | 57†, 20, 16 | 32, 8.1, 6.3 |
| 60,000/s, 4 | 1,532†, 28†, 59 | Refused, 29, 37 |

† The generator was over 1 ms late. In the worst run, 2.4 million requests failed.

### Beside other systems

The settings are in [`peers`](../../peers/README.md). PostgreSQL with two standbys, run as the rows on tmpfs were, holds 25,000 commits/s of `customer`
with a p99 of 9.3 ms, and not 30,000. Its three servers take 129 µs a commit there, and Shardroot's 94 to 104 at 60,000/s. Those are single runs of 30 s, not in turn with Shardroot's.

The library and RocksDB both hold 250,000 commits/s on 32 cores, and neither holds 400,000. These are single runs on a quiet host, of the
commit path of `26911465` with thin LTO. Where it kept up, the generator was 1.2 to 1.6 ms late for Shardroot, and 0.9 to 1.2 for RocksDB.

| Commits/s, length | The library: median; p99 | RocksDB |
|---|---|---|
| 150,000, 25 s | 3.2; 5.1 | 3.6; 7.8 |
| 250,000, 30 s | 4.7; 8.4 | 4.4; 9.9 |
| 400,000, 25 and 15 s | It saves 325,000, and requests fail | 5.2; 19 |

```sh
shardroot bench --dir /tmp/d --create --fsync-delay 1ms --rate N --duration 45s --warmup 1s --scans 0
peers/run bench rocksdb --rate N --duration 45s --warmup 1s --scans 0
```

### Storage

These are counts from one run of [`storage-bench`](../../docs/internals/development.md#benchmarks) at `6502b0d`. A store whose ids rise had 12 GB on 56 MiB, and took
25,000 commits/s with expiry and five reads a commit for 180 s.

| | |
|---|---|
| Bytes written for each committed | 4.1, with the merges that were still due |
| Disk for each live byte | 1.03 to 1.07 |
| Blocks for a cold get | 1.0 |

Windows are now twice as large as in that run, which adds up to one to the first row. Where ids neither rise nor count, a get can find a key only by filters, so runs must be merged until those fit in memory. With data
far beyond memory, those merges alone write 3.6 to 3.9 bytes for each committed.

## After the fix of bug 840

These are the two small rows again, alternating, with thin LTO and no journal. No request failed.

| Row | `993a28c4` | `2def158e` |
|---|---|---|
| Standard, one core: p99 | 7.4, 7.2, 7.0 | 7.4, 8.6, 7.7 |
| Its p99.9 | 72, 59, 47 | 28, 27, 25 |
| `customer`, two cores: p99 | 7.7, 7.5, 8.3 | 7.8, 8.7, **146** |
| Its p99.9 | 32, 21, 33 | 26, 46, 213 |

So the later build missed once. In that run the cores waited 114 s for their host, against under 0.3 in the others, and the generator was 8 ms late.
