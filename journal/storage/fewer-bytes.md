# Where a commit's bytes go

## The problem

A standard commit has about 430 bytes of keys and values. It wrote about 2,000, against RocksDB's 1,500, and at high rates the disk is what gives out.
[An earlier look](../commits/appends.md#bytes-no-gain) found nothing to remove. It used the process's own count, which takes in pages that are removed
before they are written, and leaves out what the file system writes for itself.

So each store here had a loop device of its own, and `perf` summed that device's requests by thread. The runs are single ones of the library with 1 ms
added to each fsync, on a busy machine: trust the bytes, and no times. The file system is ext4 with no journal, unless it says otherwise.
*Before* is `b4aa685`.

## The account

| Bytes a commit, at the device | 25,000/s for 60 s, before | After | 150,000/s for 50 s, before | After |
|---|---|---|---|---|
| Records | 634 | 624 | 589 | 575 |
| Zeros in spare segments | about 660 | 0 | 0 | 0 |
| Shard logs, with their padding and the manifests | about 505 | 507 | 453 | 229 |
| Tables\* | 74 | 152 | 456 | 512 |
| Inodes and extent blocks | 72 | 85 | 39 | 29 |
| The device's own count, of all writers | 2,032 | 1,420 | 1,560 | 1,378 |

\* Other changes made flushes start sooner in between.

At 25,000/s a record has, for each commit: 445 bytes of operations, 56 of entries' headers, 77 of shard roots, 20 of parts' places, 8 of the operations'
order, 2 of header and summary, and 49 of padding. A log's 501 bytes reach the disk as about 505, so last pages written twice and windows' padding cost next to nothing.

## Zeros, and the journal

| 25,000/s for 25 s | Bytes with zeros | Of those, the journal's | Without zeros | The journal's | Flushes a second, with and without |
|---|---|---|---|---|---|
| ext4 with no journal | 2,023 | | 1,304 | | 608, 620 |
| ext4 | 3,552 | 1,557 | 5,990 | 4,762 | 651, 810 |
| XFS | 2,167 | 274 | 1,756 | 559 | 845, 1,289 |

Zeros spare a record's sync the journal's commit. With no journal they spared little: the sync wrote the inode anyway, for its modification time, six times
in ten. So segments are now filled only where there may be a journal. **That is the whole gain at 25,000/s, and a store on a journal does not get it** until
its history is full and its segments are reused, as before. `FALLOC_FL_WRITE_ZEROES` would do it with no bytes, and we had no device that supports it.
Three copies on one core each, at 20,000/s on a shared disk with no journal, had medians of 4.1 to 4.6 ms with zeros and 4.2 to 4.5 without, in three pairs of 15 s.

The surprise was ext4's journal. Each `pwrite` changes a log's modification time, so each commit of the journal holds about 90 blocks of inodes, and a checkpoint
makes a hundred such commits a second. Mounting with `lazytime` took that from 1,644 bytes to 361. On four cores, where most appends go through windows and leave the inode alone, it was 282.

## Logs that never reach the disk

At high rates a checkpoint comes every two or three seconds, and synced every log, though most of their bytes were about to be flushed. These trials did only
each option's disk work, at 150,000/s for 60 s:

| | Bytes of shard logs | Log syncs a second |
|---|---|---|
| As it was (50 s) | 453 | 593 |
| No log is sent ahead of its checkpoint | 378 | 612 |
| And a checkpoint skips the logs that were flushed while it ran | 263 | 567 |
| And checkpoints come a third as often | 117 | 168 |

The last cannot be had as it stands. A crash undoes the flushes since the manifest, and those logs must fit in memory. So the two jobs of a checkpoint now
have different periods. Manifests come as often as before. Each syncs the quarter of the logs that has waited longest, and lists the others with their synced lengths.
A log that is flushed before its turn is removed with no write at all.

**This departs from the design,** which says that once a checkpoint covers a batch, neither reads nor recovery use its copies. That now holds once a manifest
says that the log is synced. The musts stand: a commit writes its shards before its record, and the record alone decides. Recovery already read
from copies, and so did observers, images and backups; they now start at an earlier record, which history and pins keep. A checkpoint is whole, as before, when it is
idle, requested or closing, on a low disk, when `--history` would not keep the copies anyway, and when checkpoints are over 7.5 s apart. So the
customer's rate on the default memory never leaves a log. Since bug 988, neither does any lone store.

Logs are held back only while the kernel's dirty pages are under half of what [wakes its flusher](dirty-pages.md). A machine with little memory saves the syncs, and fewer of the bytes.

The price is the restart. It applies no more records than before, and reads those of up to three more checkpoints: usually under 5 times `checkpoint_bytes` in all, and at worst 14 times,
if each of them was at the limit. After a power loss (ext4 shut down with no flush, a cold cache, a device in memory; the later build without link-time optimization), up to the first saved commit:

| | Read before, MiB | After | Seconds before | After |
|---|---|---|---|---|
| 150,000/s, two runs | 698, 679 | 1,210, 1,151 | 1.4, 1.3 | 2.3, 2.5 |
| 25,000/s on 64 MiB | 89 | 165 | 0.30 | 0.43 |

[Unread bytes after two faults](../../docs/concepts/guarantees.md#where-the-promises-end) can also stay for up to four checkpoints, where it was one. Three storms in 20,000 showed that.

All six stores then passed `verify`. A small budget makes checkpoints frequent at any rate, so it gains too. With 12 GB on 56 MiB, at 25,000/s for 140 s with expiry, the device
took 3.78 bytes for each committed, of which flushes and merges were 1.98. That leaves 1.8 for the two logs and the metadata, where the logs took 2.8. The page cache was not capped.

## The library's rate

A quiet 32-core machine, alternating, against `b4aa685`. The later build, `493e3be`, also spreads a batch's hashing and cuts batches sooner. One run of 60 s each:

| Commits/s | p99 ms before | After | Bytes at the device before | After | Writes a second before | After |
|---|---|---|---|---|---|---|
| 250,000 | 354, with refusals | 11.5 | 1,658 | 1,392 | 7,677 | 5,045 |
| 310,000 | 2,376 | 500 | 1,648 | 1,416 | 8,239 | 5,398 |

So **neither holds 250,000/s on that machine,** and twice RocksDB's rate is far off. It was not timed there. What ends a run is [the disk's slow spell](steady-state.md#the-disk-slows-too),
which began after 17 to 21 GB in most runs from 250,000 to 450,000/s. Syncs then take up to 300 ms, flushes fall behind, and commits are held. Before it, a usual second's p99 is 7 to 10 ms, and
the first second's is 80 to 90. With no shard log written at all, a trial kept up with 420,000/s for 45 s, at 1,186 bytes and a p99 of 29 ms. What is left to save is the record and the tables.

## Not built

- **No shard roots in the record** would save 77 bytes at 25,000/s, and fewer at speed. A restart would hash all that it replays, and so would every observer.
- **Shorter headers for entries** would save about 40 bytes in both logs. Logs would have two formats, and would differ between replicas across an upgrade.
- **Places as differences** would save about 10.

## Wrong guesses

- That fewer bytes would show in the process's count. A page counts when it is dirtied, and is taken off only when its file goes. `bench --dir` now takes those off; a node's own count still has them. Dead logs also waited
  in the queue of removals, which fell behind at 130 files a second, so those with no blocks now go first.
- That the hashing of a batch set the median of 8 ms at 420,000/s. That trial was built with no link-time optimization, which makes the hashing 2.5 times slower, so it proved little.
