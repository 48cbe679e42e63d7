# The commit log's files, and telling torn from damaged

## The problem

Recovery must drop a torn tail and report damage, and from the bytes alone the two look alike. A deleted
or shortened file looks like a log that simply ends there.

## What we chose

- Each record says up to which index the log was synced and saved when it was written. A record that
  cannot be read is damage if anything after it vouches for it. We first vouched for what was *synced*.
  But a replica voids synced records when a new leader replaces them, and a crash half way through would
  leave a survivor vouching for a hole.
- A segment is made at its full length, which is in its name, and the last one is always unused. So any
  missing or shortened segment shows. The first sketch voided by truncating, and named segments by their
  first index. That made a cut log look whole, and put a rename and a directory sync on the commit path.
- Voiding punches a hole, which needs no free space.
- A header's checksum covers a secret salt and the record's place. Segments can then be reused, and a
  user's value cannot imitate a record for the scan that looks past a torn one.

What stays ambiguous is damage to the records of the last sync together with a crash.

## Pre-written segments

8-core VMs, the standard load through the library, 1 ms added to each sync, single runs of 10 to 12 s.

| File system and rate | Segments | Mean sync | p50 | Disk bytes a commit |
|---|---|---|---|---|
| ext4 with a journal, 75,000/s | written with zeros | 2.1 ms | 5.4 ms | 1,830 |
| | `fallocate` | 3.8 ms | 9.7 ms | 1,250 |
| ext4 root volume, 25,000/s | written with zeros | 1.7 ms | 4.4 ms | 1,800 |
| | sparse | 1.8 ms | 4.5 ms | 1,120 |
| ext4 root volume, 150,000/s | written with zeros | 2.0 ms | 5.4 to 6.5 ms | 1,730 |
| | `fallocate` | 1.9 ms | 4.6 ms | 1,170 |

With a journal, a sync that changes metadata costs twice as much, so segments are pre-written. Once
history is full they are reused instead, which costs nothing. Above 64 MiB/s the disk's bandwidth matters
more, and new segments are left sparse.

## Mending shard logs

After a failed sync, a closed descriptor or a restart, the carried bytes in a shard's log cannot be
trusted to a later sync. These began as three mechanisms, and became one: a handle knows the offset that
it is trusted from, and all three simply drop the handle. The checkpoint rewrites what lies below that
offset from the copies. Recovery therefore writes no shard bytes at all, and reads use the copies meanwhile.

## Wrong guesses

- That history could expire by whole segments only. On a quiet store the last segment never fills, and it
  pinned every flushed log that it named. The log can now move to its next segment with no record.
- The fix for that gave the writer a floor below which it never voids, and started the floor at the last
  record. On a reopened replica that record may be unsaved, so it was never voided. The cluster simulation
  caught the loss within minutes.
- That a tail which reads as blank is blank. It may be so only in the page cache.
