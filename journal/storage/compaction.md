# Compaction

## The problem

Three targets pull against each other. At most 8 bytes may be written for each one committed, and the two logs
take 2.7 of them. Disk may be 1.5 times the live data. And a cold get may cost 2 disk reads, with data 200 times
the memory: that is 5 bits of memory a key, when one filter takes 10. A shard is 300 to 3,000 times its flush.

This is the layout for keys in no order of time. Shards whose ids rise have [time windows](windows.md).

## Policies

All three are the same code choosing a different window of runs; `compaction.patch` has the other two, behind a
`POLICY` variable, and shortens the review delay to suit a run of minutes.

- **Leveled**: each run is at least 8 times all newer ones.
- **Tiered**: runs merge when that makes one 6.5 times the largest. Garbage is left to the surveys.
- **Tiers over one large run**: tiered, but everything merges when the newer runs pass 35% of the shard.

1.2 GB live in 4 shards on 5.7 MiB, in tmpfs, at 25,000 commits/s for 220 s (two turnovers), with one read of
any key for each commit, a tenth of them scans. Means of the last 165 s, single runs:

| Policy | Old data goes by | Written | Of that, by merges | Space, mean and worst | Blocks a read |
|---|---|---|---|---|---|
| Leveled | expiry | 14.5 | 11.2 | 1.20, 1.50 | 4.0 |
| Tiered | expiry | 7.4 | 4.0 | 1.23, 1.57 | 7.8 |
| Tiers over one run | expiry | 7.0 | 3.7 | 1.26, 1.58 | 6.2 |
| Leveled | overwrites | 14.7 | 11.3 | 1.32, 1.69 | 4.5 |
| Tiered | overwrites | 8.6 | 5.3 | 1.44, 1.71 | 6.7 |
| Tiers over one run | overwrites | 7.5 | 4.1 | 1.20, 1.34 | 5.7 |

The machine was overloaded, so merges ran late and logs squeezed the cache. That inflates the worst space and the
blocks read in every row: compare those, and do not quote them.

Leveled reads least and is nearly twice over the write budget. I expected tiered to win easily under expiry, by
dropping whole runs. It did not win at all. The likely reason is that the hot shards are deep enough to meet the
limit of 18 runs, and pay for poor merges there. The third policy is the only one inside the write budget for both
kinds of traffic. Its whole merges are made only for the sake of filters, so the share rises as far as memory
allows, and a store whose filters all fit is purely tiered.

## Tuning

In a model that follows only run sizes, for a shard of 450 flushes:

| Growth | Bytes merged | Mean runs |
|---|---|---|
| 5.5 (the first choice) | 4.05 | 8.3 |
| 6.5 | 3.42 | 9.3 |
| 5.5, skipping a tier just before a whole merge | 3.51 | 9.4 |

Skipping buys the same as a larger growth with one more rule, so it was left out.

With one share for all, every shard reached its whole merge at the same moment, whatever its size: merges wrote
1.7 bytes a byte in one stretch and 6.2 in the next. Each shard's share is now drawn anew for each cycle. A store
that was filled in one go still starts in step, and drifts apart over a few cycles.

## Finding garbage

Tombstone counts miss overwrites, and say nothing of what a range delete frees. So a survey samples bytes and asks
whether each is still current. It is 16 block reads for a clean shard, and needs nothing in the file format.

## Push-back

The first version turned each batch into a wait at the pressure of that moment. With a 6 MiB budget, one large batch
took the pressure to its limit and cost a full second, though its flush was over within milliseconds: 9,300
commits/s. Owing bytes, and looking at the pressure again every 2 ms, gave 156,000.

Under overload, open-loop runs also filled the commit queue. The suspect was readers that lost their core while
holding a memtable, with appends behind them. An append that finds the lock taken now leaves its bytes in a
buffer. The benchmark began to bound its own queue in the same change, so the gain was not measured by itself.

## Cold gets

A cold get missed the store's cache 1.95 to 2.05 times, and we took that for disk reads. Counted at the device it is about one, since
the page cache holds the indexes and filters that the store's cannot: see [beyond memory](../reads/beyond-memory.md).
