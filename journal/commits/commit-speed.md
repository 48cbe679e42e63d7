# Making commits fast

All figures are the standard load through the library, with 1 ms added to each fsync, in single runs of 4 to 20 s.
Stage times come from a throwaway build that timed each stage of the pipeline. Current figures are in
[the figures of 0.1.0](../figures/figures-0.1.0.md).

## Following the bottleneck

On 8-core VMs at 25,000 commits/s:

| Change | Why | Result, ms |
|---|---|---|
| The first version | Write took 1.5 ms on one thread (7 µs a part), and order 0.5 ms (cache misses) | p50 6.6, p99 23 |
| No huge pages in mimalloc | They stalled the order stage for 7 ms | p99 15.7 to 10.5 |
| Memtable appends in the write lanes; a core for each 48 parts | A core for each 24 was no better, for 10% more CPU | p50 4.4, p99 8.4 |
| Cut a batch at 48 waiting commits | | p50 3.8, p99 6.8 |

At 150,000/s, checkpoint syncs in groups of 32 gave a p99 of 20 ms, and groups of 8, spread thinner, 10 ms.

On 32 cores at 300,000/s, p99 was 65 ms with a checkpoint each 192 MiB, 18.6 with one each GiB, 13.4 with larger
batches as well, and 9.9 with no flush or checkpoint at all. So checkpoints became rarer at speed, and batches
grow with the pipeline's depth. At the peak the serial order stage took 1.7 µs a commit, so plain commits are now
encoded on the caller's thread. The peak went from 453,000 to about 560,000.

## The stall in a new store's first second

The observers' benchmark showed a p99 of 44 to 148 ms with nothing else running. We blamed making 4,096 files. It
was the kernel's table of descriptors: each time it doubles in a threaded process, `open` waits for an RCU grace
period. Asking for one high descriptor at the start took the first second's p99 from 145 ms to 7.

## A hot log's sync

At 200,000/s the record's sync had a median of 1.8 ms and a worst of 24. Checkpoints paced the number of syncs,
but not their size, and the hottest shard's log holds tens of megabytes. Two runs each:

| | p99 | p99.9 | Worst sync of a record |
|---|---|---|---|
| One sync for each log | 13.1, 13.8 | 25.4, 24.5 | 24, 24 |
| Logs written back 256 KiB at a time first | 9.7, 10.1 | 13.3, 13.6 | 6, 11 |
| And 12 flushes at once, not 32 | 10.5, 9.1 | 16.5, 11.8 | 10, 8 |
| Or tables synced each 256 KiB, not each MiB | 8.5, 9.4 | 10.3, 14.0 | 6, 6 |
| Both | 10.2, 8.4 | 13.0, 11.1 | 6, 7 |
| Both, with smaller batches and more lanes | 9.2, 8.9 | 13.4, 11.8 | 6, 6 |

We kept the small steps for logs and tables. Tables use `sync_file_range` too, so a large merge does not pay for
four times the syncs. The rest was within the noise. At 300,000/s and at the peak the steps changed little.

## What the order of writes costs

A commit writes its dirty shards before its record. [other-orders.patch](../patches/other-orders.patch), against `789b14d`,
adds two other orders. Neither is safe: each does only that order's disk work. 32 cores, before the small steps:

| How a batch is made durable | p50 / p99 at 25,000/s | CPU µs there | Peak commits/s |
|---|---|---|---|
| Sync each dirty shard, then the record (`--carry-limit 0`) | cannot hold it | 436 | about 21,000 |
| `O_DIRECT` into pre-written shard files, then one flush (`TRIAL=direct`) | 11.1 / 14–20, after a first second of 166 | 132 | 69,000 |
| Append to each dirty shard; the record carries a copy (the product) | 3.3 / 5.3 | 29 | 462,000–533,000 |
| Only the record, and shards at the checkpoint (`TRIAL=record-only`) | 2.8 / 4.7 | 22 | 584,000 |

So the order costs about 0.5 ms, 6 µs and a tenth to a fifth of the peak. Dropping it would not reach twice
RocksDB either.

## What is left

All this tuning used runs of at most 20 s. [steady-state.md](../storage/steady-state.md) has what longer ones showed, and `io_uring`.

With 32,768 commits in flight and 8 GiB of memory the peak is 653,000, and the order stage is then busy all the
time. It still checksums each entry and copies the batch, and both could move to the write lanes.

## Wrong guesses

- That RocksDB stops at 75,000/s and costs 84 µs a commit, as an early trial had found. Set up well
  ([peers.md](../figures/peers.md)) it holds 150,000 to 200,000 at 24 µs. Our targets were multiples of the early figures.
- That the record stage's p99 of 7 to 12 ms came from making segments. It shows only in the first runs on a new
  VM, and went once all the VM's memory had been touched beforehand, so it is most likely the host's page faults.
  The final figures were taken that way, for every system.
- That backups need a default rate limit. Unlimited, they raise p99 from 5.3 to 6.9 ms, and at 64 MiB/s to 6.3.
  But a fixed limit would never catch up with a store that writes faster, so there is still none.

Three more runs of 60 s followed, one after another on one machine. At 200,000/s p99 was 14.9 ms. With
`--memory 1280MiB`, which undoes the smaller budget, it was 91 ms, so that change is not the cause. At 150,000/s it
was 12.1 ms. In the first, the p99 of single seconds swung between 8 and 21 ms every few seconds, about as often as
checkpoints come. The earlier runs' files were still on the disk during the later ones.
