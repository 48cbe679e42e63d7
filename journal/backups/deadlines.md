# Deadlines for a large store's chores

## The problem

On a [forged store](../testing/forged-store.md) of 2 TB beside 25,000 commits/s, a first backup would have taken 13 to 15 hours, a rebuild 3.5 to 4.1, and the default scrub 33 of its 24. Retention's passes
reached 191 to 1,211 of 4,096 shards in 70 to 80 s. Each was paced by a constant that suited a small store: one read at a time with rests, 16 MiB/s, or 10 ms of each tick.

## Backups and rebuilds

A job keeps its [turns](beside-the-node.md), and also has a least rate: the store's size over 3 hours, or over 90 minutes for a rebuild's source. A step that is due by that rate waits neither for its turn nor for a
rest. So steps are evenly spaced, and as many are in flight as the disk's latency needs. In a small store none is ever due, and nothing changes. The fetching node has the same floor under its gears, at 100 minutes.

A floor could saturate a slow disk for hours. So it lapses while the median step takes over 2 ms, and lost time is made up for 50 ms at most.

| Not built | Why |
|---|---|
| A higher fixed rate | It costs small stores their tail for nothing |
| A fixed number of reads in flight | Bursts of four, where one evenly spaced would do |
| A rate from what is left to copy | An incremental backup would then take 3 hours, and miss its period |

`--bench large -- --copies 3 --no-expiry --reads 1 --then backup,rebuild,rebuild`, with four pinned vCPUs a node. **The hours are extrapolated from 18 s,** which include the job's start. All copies and the backup shared one volume.
Other runs of the benchmark shared the machine, and in none did the load hold before the job began. So these do not show that it holds beside one.

| | MB/s | Hours | Commit p99 of a usual second, ms | Longest wait |
|---|---|---|---|---|
| Backup of a lone node, commits alone, tmpfs | 175 | 3.2 | 11 over the phase, and 6 to 9 without it | 50 |
| Backup of one of three, on a disk | 156 | 3.6 | 12 to 45 | 84 |
| The same on an overloaded host, on a disk and in tmpfs | 12, 15 | 48, 38 | 120 to 300, and more before it | |
| Rebuild, with the source's deadline alone, on a disk | 197, 237 | 2.8, 2.4 | 11 to 40, and two of 68 and 94 | Hidden by the benchmark's own removals |
| With the fetching node's too, on the overloaded host, on a disk | 171, 112 | 3.3, 5.0 | 16 to 87 | 96, 75 |
| The same in tmpfs | 246, 175 | 2.3, 3.2 | 9 to 64, and one of 206 | 218, 71 |

So a backup meets 4 hours where a core has time for it, and not otherwise: its threads run at nice 10. A rebuild misses 2 hours, and the gain of the fetching node's floor was not seen. Left to try: the source that is not
the leader, a second request in flight on each connection, and more than two readers, which share 2.8 s of CPU for each GB at that low priority.

A backup's check for room counts only the tables that it lacks, since logs and history are compressed. A bucket cannot be asked. A fetch already had such a check, but made it only once a shard did not fit.

## Retention

A search scanned one page of the shard, which opens every run: about 90 cold blocks to find a key that is nearly always in the oldest. A real rule leaves 56 minutes for a pass, so this was too slow
only for short ones, like the benchmark's.

| Change | Shards reached in a run of 60 to 70 s, one run each |
|---|---|
| A late pass gets 50 ms of each tick, and a search's first page has 8 keys | 1,626, with reads in the last 20 s. The short page still opened every run, and was dropped |
| The longer slice, and one page of the oldest run first, whose due key a get confirms | All 4,096, with commits alone |

## The scrub

With no `--scrub-rate`, a pass is given three quarters of its period, which is 31 MB/s at 2 TB. It now also reads in turns and at a low priority, since each file had been one burst. No whole pass of 2 TB was run.
