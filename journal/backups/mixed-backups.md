# Backups while a partition's releases are mixed

## The problem

Release 0.5.0 refuses a whole place after one record or lease of format 5. Its node then makes no backup, and a node that is taken back would have none to read. Backups must go on through an upgrade all the same.

## Options

| Option | Result |
|---|---|
| Upgraded nodes leave the lease to an old member | Simplest, but backups stop for as long as the last old member is down |
| They take over after some periods | Reasoned: that member may return, to a place that it cannot read |
| They write to a place inside the place | Reasoned: every later restore and prune would have to know of it |
| Squeeze the numbers of format 5 into the old list | Reasoned: that list cannot hold them, so `append` would reuse a deleted number after a restore |
| **They write format 4 where that is exact, and else leave the lease** | Chosen |

Tables, logs and batches have the same bytes in both formats, and a lease the same shape. Only the image's overview and its pages of shards differ, by the landmarks and the numbers.
A replica with peers needs no landmark. So a partition with no key numbered ahead of its `seq` loses nothing. The same goes for a backup by hand, with the new command, of a directory that 0.5.0 still writes.

## What is left

A partition with such keys has no backups while its last old member is down. After two periods its status says so, and names the ways out.
