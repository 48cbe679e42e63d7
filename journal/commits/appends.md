# One system call for a batch's appends

The mappings have since left the node (`bugs/365`) for [a process of their own](helper-process.md).

## The problem

A batch makes about 2.6 appends a commit, nearly all to different files. With a `pwrite` each, they were 26 to 28% of a one-core
leader at 25,000 commits a second: 9 µs a commit. The calls themselves are cheap. The time goes to cold inodes, to finding the page, and
to the file's modification time. `io_uring` is worse ([steady-state.md](../storage/steady-state.md#cheaper-appends)).

Figures are the standard load on Linux 7.3, with 1 ms added to each fsync. *Shared* means a 32-core VM that was also building,
where only shares of CPU and bytes can be trusted. *Quiet* means one that did nothing else, with three runs of each variant.

## Mapping whole logs

A probe that does only the appends mapped each log whole, grew it 256 KiB ahead, and copied each batch with one `preadv` from a
memfd. Shared, on ext4 with a journal, for 30 s:

| | CPU µs a commit, with the syncs | Resident file pages | Page tables |
|---|---|---|---|
| `pwrite` | 16 to 19 | 2 MB | 0.6 MB |
| Whole logs mapped | 7.0 to 7.5 | 340 to 360 MB, and growing | 21 MB |

Every byte ever appended stays in the resident size. Unmapping has to be added, every log is then up to 256 KiB longer than its
contents, and a full disk shows up in a page fault. It was not built into the store.

## Windows

So only the end of a busy log is mapped: an aligned 4 to 64 KiB. The part that first reaches it is written with `pwrite` and zeros
to the window's end. That gives the ordinary `ENOSPC`, makes the page without a read, and keeps the length within 64 KiB of the contents.

The copy is `process_vm_readv` on the process itself. Like `preadv` it stops short in place of raising `SIGBUS`, and it reads the batch
where it lies, with no memfd to fill. A short count names no error, so that part is then written with `pwrite`, which does.

| Quiet, two cores, 25,000/s | Commit threads, µs a commit | Bytes a commit |
|---|---|---|
| `pwrite` (the store before `09c7ffc`) | 25.3 to 26.9 | 1,907 to 1,922 |
| Windows of 1/32 of a log's recent bytes | 20.2 to 22.5 | 1,902 to 1,922 |
| The same without prefetching the logs' state | 21.4 to 22.2 | 1,894 to 1,907 |
| Windows of 1/8 (chosen) | 20.3 to 21.0 | 1,924 to 1,933 |

Those runs were 20 s. Over 35 to 45 s and more checkpoints, windows wrote 50 to 60 bytes a commit more than `pwrite`, since a sync writes the
padding too. On one shared core the append path fell from 28% of the leader to 11%, and a follower from 23 µs a commit to 19.

## The wrong guess: that it would scale

We timed it on small nodes, and on a machine too noisy to show a ceiling. On 32 quiet cores it halved the library's rate. Each `munmap`
interrupts every core that runs the process, and it holds the lock that the other cores' copies need for their page faults. A backlog makes
it worse, since larger batches fill a window in fewer parts.

| Quiet, 32 cores, asked for 350,000/s | Saved a second |
|---|---|
| No limit on opening windows (`51b0429`) | 175,000 to 188,000 |
| The same on fewer cores a batch | 184,000 to 196,000 |
| The same with windows four times as large | 213,000 to 233,000 |
| No windows | all |
| At most 25,000 openings a second, divided by the cores (`e459d8e`) | all |

A small node is never held back by that limit, and a large one mostly goes back to `pwrite`, which runs side by side. In runs of 7 s:

| Quiet | CPU µs a commit with no windows | With | Median ms with none | With |
|---|---|---|---|---|
| 4 cores, 100,000/s | 17.6 to 19.6 | 15.2 to 16.6 | 3.0 to 3.3 | 3.3 to 3.5 |
| 10 cores, 150,000/s | 20.6 to 22.5 | 19.2 to 21.3 | 3.6 to 3.9 | 3.7 to 4.2 |
| 32 cores, 350,000/s | 20.1 to 20.8 | 19.5 to 20.5 | 5.0 to 6.0 | 4.6 to 5.4 |

The runs with no windows also spread a batch over more cores, as the store then did.

At 300,000/s on 10 shared cores that limit still gave medians of 4 to 33 ms. So the gap between openings now grows with the square of the cores, and
is the same at four. That gave 4 to 19 ms, which is within the noise, and it was not timed on a quiet machine.

## The library against 0.1.0

Quiet, 32 cores, alternating, at `9201126`. Both builds lose about 90 ms in a new store's first second, which sets the p99 of the shorter runs.

| Asked for | Build | Saved a second | Median ms | p99 ms | CPU µs a commit |
|---|---|---|---|---|---|
| 200,000/s for 10 s | 0.1.0 | all | 3.6 to 3.8 | 30 to 41 | 22.3 to 24.0 |
| | Windows | all | 3.8 to 3.9 | 34 to 48 | 19.3 to 20.2 |
| 350,000/s for 20 s | 0.1.0 | all | 4.7 to 6.0 | 16 to 69 | 24.4 to 25.5 |
| | Windows | all | 5.2 to 5.9 | 25 to 36 | 21.1 to 22.2 |
| 700,000/s for 6 s | 0.1.0 | 655,000 to 699,000 | | | 16.4 to 17.9 |
| | Windows | 647,000 to 659,000 | | | 15.6 to 15.9 |

So the peak is lower. At 300,000/s on those 10 shared cores, 0.1.0 had medians of 2.8 to 3.7 ms, and this build 4 to 12 even with no windows.
The two differ in much else. We blamed the hashing of a batch, which had become one piece of about 1.5 µs a commit, and
[spread-hashing.patch](../patches/spread-hashing.patch) spreads it over cores again. On another quiet machine that saved 609,000 to 630,000 a second against
0.1.0's 656,000 to 699,000, which is no closer. The cause is not known.

## The open points

| Point | What we found |
|---|---|
| A full disk | On ext4 and XFS, filled with 64 logs mapped: 20,000 refusals, no signal, and commits resumed once there was room |
| A failing disk | The same on a loop device whose backing store filled. ext4 went read-only and XFS recovered. After a remount both had every returned commit, and verified |
| A failed write-back | It is reported to the log's descriptor as before, and a window is dropped with its descriptor |
| Resident size | 17 MB for 4,096 windows. They are charged to the memory account, up to 1/16 of the budget |
| The limit on mappings | A process takes at most 32,768. With 65,536 shards and 10,700 descriptors there were 2,000, since a log needs four appends through one descriptor |
| Large folios | A reader of whole files added 7% to the probe's bytes, in one run. A window's padding leaves readahead nothing to fetch |
| A length ahead of the contents | Readers never used a log's length. The checkpoint that syncs a log's last part trims it first, so rest needs no step of its own |
| Restart | Zeros need no sync to go. After `kill -9` under load an open took 1.1 s, and 1.2 s with no windows (shared) |
| The check from outside | `strace` does not show where the copy goes. So a file counts as touched if it is mapped for writing at all |
| A full page cache | Not measured. An evicted page is read back in the copy's fault, as it was in `pwrite` |

Recovery had one trap. It blanks torn bytes and then syncs, so an open that dies between the two would leave what looks like padding
over bytes that are still on the disk. It first makes the length one that padding never has.

## The checkpoint threads

They were 14% of a one-core leader, and syncing logs was only 2.5 of that. Marking dirty pages as in use ([dirty-pages.md](../storage/dirty-pages.md))
was 3.9, and writing zeros to spare segments about as much.

Pages move toward reclaim only as the kernel scans others, so a log is now marked again only after 16 MiB of scanning. And the zeros go
past the cache. Together that took these threads from 2.8–3.0 µs a commit to 1.7–1.9 (quiet), and three quarters of it is the marking.
That part is saved only while memory is not full or the load is light. Above 32 MiB of scanning a second the rule marks as often as before.

## Bytes: no gain

| Bytes a commit | Record | Shard logs | Zeros in spare segments | Tables |
|---|---|---|---|---|
| 25,000/s, a new store's first 45 s | 650 | 520 | 680 | 50 |
| 200,000/s, 30 s | 580 | 490, of which 70 die in the cache | 0 | 420 |

The customer's order makes three copies of the data, where RocksDB has two. Nothing that we looked at changes that:

- **No zeros** saves a third at 25,000/s. But they halve a record's sync on ext4 with a journal ([commit-log.md](commit-log.md#pre-written-segments)),
  and they stop once history is full and segments are reused.
- **Not sending logs ahead of their checkpoint,** so that more of them die in the cache, saved 20 bytes in a run of 18 s at 200,000/s. It would wake the flusher.
- **No shard roots in the record** would save about 70 bytes, and make every observer and every restart hash all the data. Not built.
- **Flushing hot logs just before each checkpoint** might keep a quarter to a half of the logs' bytes off the disk, for more merging. Not built.
