# Loading a node of 2 TB on a disk of a few gigabytes

## The problem

The customer's nodes always hold 2 TB, and no test machine has that much disk. `bench --workload customer` mostly reads what it has just written, and its 65,536 counters fit the cache.
So it hides what a full node costs.

## The forgery

The engine grows one real shard, and its tables are kept at 128 moments. Each shard gets copies of one moment, which share their blocks on XFS. Hard links would share the page cache, and
compressible values would make disk reads false. Each copy's footer differs, because the block cache knows a table by its hash. The hashes are true: `verify` passes the tiny store that `cargo test` forges.

Three copies are made by founding an empty partition, stopping it, and forging in each directory. A first try kept the followers' last records, which still had the empty root, so they refused their manifests.

What a shard holds is a pure function of how many commits it has had, so any old key can be checked. With that count off by one, a run of 2 s reported 79 wrong answers.

## A shard of 200 GB

A block holds its keys under its checksum, so one shard's tables cannot share blocks. Only the last of these was built; the others were ruled out by reading the code.

| Option | Verdict |
|---|---|
| The same tables as many runs | Beyond 96 runs they are merged away |
| Many copies of each table, each clipped to a part of its keys | The survey takes the clipped bytes for garbage, and would merge the shard after its first expiry |
| Huge values that share their pages | No more keys than padding gives, and far more to build |
| Small tables, each padded with a hole | Chosen. The survey takes padding for live bytes. The size, tables and traffic are right, and the keys are 1/179 |

By Zipf, nearly 200 shards would be larger than the template, and so be mostly padding. So only one is, and the others differ tenfold.

## Expiry

A rule makes 64 passes in the length of its age, so a real one of 60 hours would make none during a run. The benchmark's rules are short enough for eight, and the ages are forged so that only the oldest 5% comes due.
A key may be absent only once it is due. The run also fails if nothing has expired.

## First figures, from a busy machine

**These are not measurements of the product's speed.** Eight other jobs shared the machine and its disk, nodes and load had three cores together, and the page cache was not capped.
**The store is forged,** so they also say nothing of a real disk's latency, of fragmentation, or of merging the largest shard. They show that the benchmark runs. No answer was wrong.

| | One copy, rising ids | Three copies, rising ids | One copy, counted ids |
|---|---|---|---|
| Build | Debug | Debug | Release |
| Keys; tables | 10.5 billion; 201,488 | 10.5 billion; 202,722 | 10.8 billion; 94,679 |
| Forging; real disk | 188 s; 4.4 GB | 285 s; 4.9 GB | 266 s; 7.1 GB |
| Commits/s offered | 5,000 | 2,000 | 5,000 |
| Commits alone: p99 | 28 ms | 16 ms | 14 ms |
| One read a commit: p99; reads refused | 709 ms; 61% | 279 ms; 6% | 20 ms; none |
| The longest commit, through `kill -9` | 3.5 s | 0.9 s | Not run |

Retention fell far behind. With rising ids, after 80 s the oldest message had gone from only 247 and 191 of the 4,096 shards. That was not traced.

No run at 2 TB was long enough to flush a log. A forged store of 30 GB on 128 MiB flushed 154 MB and merged 144 in 50 s, with no wrong answer.

## Three copies under the whole load

`--copies 3 --observers --lanes 4`, with expiry, on 16 pinned cores of a machine whose load average was about 100. All three share one loop device over tmpfs. Each phase lasts 20 s, and each cell has two runs of one binary.

| Phase, at five reads a commit | Commit p99, ms | Longest | Read p99 | MB/s copied |
|---|---|---|---|---|
| The first reads | 20, 22 | 45, 45 | 3% and 5% refused, all in the first 7 s | |
| Steady | 18, 14 | 51, 47 | 41, 10 | |
| A first backup | 16, 15 | 60, 29 | 12, 10 | 175, 172 |
| A rebuild | 15, 19 | 28, 70 | 25, 17 | 442, 313 |

**Nothing held 10 ms.** Commits alone had 13 in the first run, and no copy used over half of its cores once warm. How much of that is the machine's is not known. The generator was up to 2.6 ms late in the first run, and 1.1 in the second.

**The 442 is false.** A rebuild begins with shard 0, which was then the padded one, so it read holes. In the second run that shard is the last, and its tables are half as large, since a backup begins with the largest.

Reading the code also showed that a source freed its pin's catalog, of 200,000 tables, on a network thread. Its readers now do. That was not timed, since no run reaches a rebuild's end.

## Twenty-two minutes

One node with 62,500 reads/s and expiry. It was meant to last 30 minutes, and was stopped when its volume, of 40 GB by then, left the machine short of memory.

| Minutes | The median second's p99, ms: commits | Reads | Refused |
|---|---|---|---|
| 1 to 5 | 11 to 13 | 9 to 14 | None |
| 6 to 10 | 13 to 15 | 11 to 15 | None |
| 11 to 15 | 19 to 28 | 52 to refused | 1.7 million |
| 16 to 22 | 10 to 13 | 8 to 11 | None |

The node used 2.7 cores in the fifth minute and 2.6 in the last, in 8.1 GiB at most. So the last is as good as the fifth, and neither holds. Most minutes had a second with a p99 over 40 ms, and the eleventh one of 1,057.

The bad minutes began while a second store was being forged on all cores, which was my mistake, and the machine had no free memory. The node got no more than 2.6 cores in them. That is the likely cause, and a wave of merges is not ruled out.
