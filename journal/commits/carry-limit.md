# How much a record carries

## The problem

A batch's part of a shard is either copied into the commit record, or synced in its shard's log before the record.
A copy costs bytes, and a sync costs a second wait. The carry limit is the largest part that is copied, and the
cap is the most that one record holds.

## Figures

The library on 32 cores, 1 ms added to each fsync, single runs of 8 s. `shardroot bench --carry-limit SIZE` repeats them.

| Standard load | Limit | p50 / p99, ms | CPU µs a commit | Mean record | Disk bytes a commit |
|---|---|---|---|---|---|
| 5,000/s | 0 | 10.1 / 18.8 | 374 | 5.5 kB | 11,000 |
| 25,000/s | 0 | cannot hold it | 436 | 88 kB | 4,700 |
| | 256 | 14.3 / 35.5 | 115 | 32 kB | 3,700 |
| | 4,096 | 3.2 / 6.6 | 27 | 31 kB | 1,860 |
| | 1 MiB | 3.3 / 5.3 | 29 | 32 kB | 1,850 |
| 150,000/s | 4,096 | 8.6 / 16.8 | 21 | 168 kB | 1,180 |
| | 64 KiB | 4.6 / 9.4 | 19 | 145 kB | 1,200 |
| | 1 MiB | 4.9 / 10.8 | 21 | 151 kB | 1,190 |

| 5,000/s, one value in a thousand of 8 MiB | p50 / p99, ms | Disk bytes a commit |
|---|---|---|
| Limit 1 MiB, cap 8 MiB | 2.8 / 35 | 12,400 |
| Limit 16 MiB, cap 64 MiB | 3.1 / 36 | 30,500 |

## What we chose

A limit of 1 MiB and a cap of 8 MiB.

- A low limit saves no bytes. Each sync writes at least a page, and the slower batches make larger records.
- The limit applies to a batch's part, not to a value, so a hot shard's part grows with the batch. The first
  default was 64 KiB. It is as good in a calm run, but after any stall the hot parts passed it and cost a second
  sync of 3 to 17 ms, which made the next batch large too.
- Carrying 8 MiB values gains nothing, and writes 2.5 times the bytes.
- The cap must stay above a whole batch, which is cut at 4 MiB. With a cap of 64 KiB at 150,000/s, the parts beyond
  it were each synced, batches grew, and the store fell to 7,400 commits/s. We had expected a gentle slope.
