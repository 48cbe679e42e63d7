# 1999. A flood of very large commits raises polite tenants' p99 to 60 to 125 ms

Status: open
Found by: `cargo bench -p shardroot --bench neighbours`

**How it shows.** The aim is a p99 of 30 ms. These are single runs of a debug build, with the three copies on three or four cores of a crowded machine. No polite commit failed under `neighbours`.

| Flood, from another process | Polite median, ms | p99 |
|---|---|---|
| None | 3 | 4 to 8 |
| Commits of 50,000 keys | 9 | 60 |
| Of 90,000 keys | 14 | 125 |
| Values of 64 KiB | 29 | 103 |

**Cause.** The shares work as designed: the wide commits go one at a time, and for half of the time. But one of 50,000 keys takes 40 to 105 ms from its turn to its answer, and every later commit is behind it in the one log.
By the slow log, 20 to 40 ms of that are in the stage `queue`, 7 to 13 to order and write it, and 10 to 70 to agree, since the followers do that work again. Longer rests would make that rarer, but not shorter.

Beside 64 KiB values the cores are full, at 140 MB a second through each copy, and no function has over 6% of the profile. The window's least size of 2 MiB is then 15 ms of queue, which explains the median. The tail was not traced further.

**Not tried.** Preparing a large commit, on all copies, before it takes its place in the order. That changes the log and replication. See [the shares](../network/shares.md#neighbours-on-one-client).

**Test.** `stuck/wide-commits-hold-up-polite-tenants`, which is expected to fail.
