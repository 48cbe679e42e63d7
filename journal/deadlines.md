# Deadlines for a large store's chores

## The problem

On a [forged store](forged-store.md) of 2 TB beside 25,000 commits/s, a first backup would have taken 13 to 15 hours, a rebuild 3.5 to 4.1, and the default scrub 33 of its 24. Retention's passes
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

FIGURES

A backup's check for room counts only the tables that it lacks, since logs and history are compressed. A bucket cannot be asked. A fetch already had such a check, but made it only once a shard did not fit.

## Retention

A search scanned one page of the shard, which opens every run: about 90 cold blocks to find a key that is nearly always in the oldest. A real rule leaves 56 minutes for a pass, so this was too slow
only for short ones, like the benchmark's.

RETENTION

## The scrub

With no `--scrub-rate`, a pass is given three quarters of its period, which is 31 MB/s at 2 TB. It now also reads in turns and at a low priority, since each file had been one burst. No whole pass of 2 TB was run.
