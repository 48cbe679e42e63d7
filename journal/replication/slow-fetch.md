# The slow fetch

## The problem

In one full run of the [independent check](../testing/independent-check.md#the-full-runs-of-020), an emptied node fetched 409 MB in 4,096 logs at a steady
28 files a second. Elsewhere the same catch-up took under 20 s. Easing the load had not helped.

## Finding it

The run had kept the node's disk image. Its inodes' times answered more than the logs did.

| Guess | What ruled it out |
|---|---|
| A delayed acknowledgement for each file | The eight connections asked at once, and were answered one after another, 190 ms apart |
| A sync or a journal commit for each file | Each file took 8 to 12 ms from its creation to its rename, and 8 of those were the added delay |
| A disk with no spare room, so one shard a step, with three syncs each | The progress file had three entries. It was a real fault all the same: see below |
| Dropping a live log from the cache drains every core's page lists | A probe's `fadvise` took under 0.05 ms, also on dirty and mapped files |
| A source whose logs are merely cold | Three nodes on loop devices, killed and remounted: 377 MB in 4.8 s |

Twice the rate had jumped, once for 161 files and once for 315. That is one and two times 16 MiB, which is how often a reader that takes
turns decides whether to go on doing so. So the time went in the source's turns. The scenario cuts the power six seconds before it empties the
disk. With a real power cut and 30,000 commits/s after it, a fetch of 358 MB had not ended after 40 s.

## The cause

After a power loss, logs lack their last parts until a checkpoint writes them again. One that is flushed first is never mended, since only
the pin still wants it. The source then gathers each part from its copy in the commit log, which the checkpoint has dropped from the cache.
A read in turns fetches 256 KiB, and a file that was cold leaves the cache when it is closed. So **each shard read the commit log's whole
tail from the disk again**, with a rest after each step. `verify` and backups read logs the same way.

## The fix, and the others of its kind

`testing/cluster-sim/tests/cluster/waits.rs` runs the real fetch of 1,024 shards, and counts the round trips, syncs and cold reads that do not overlap.

| Case | Waits before | After | What changed |
|---|---|---|---|
| The source lost power, with 40 parts in each log | 42,094 | 149 | A cached copy needs no turn. One that is not brings in its 256 KiB, which stay for the other shards |
| Small files, cold at the source | 2,074 | 59 | The source prefetches a request's small files together. The files of one answer are synced side by side |
| The fetching disk is under its floor | 6,168 | 67 | A step takes half of the room that is left, where it took one shard |
| Logs that the node has only in its own commit log | 1,051 | 59 | They go to the same writers as fetched ones |

The fetch that had not ended in 40 s then took 8.3 s, in a single run on a machine with a load average over 50.

The price is that a job beside the node leaves more in the page cache: files of up to 256 KiB, and after a power loss the commit log's tail.

| Not built | Why |
|---|---|
| A checkpoint mends flushed logs too, or the source takes one before it pins | Neither helps a backup or `verify` of a directory that has not been reopened |
| Gathering all shards' copies in one pass | It holds the tail in memory, up to half the budget |
| One `syncfs` for each step | It waits for everything else on the file system, and names no file when it fails. 32 syncs at once already fill a disk of 16,000 IOPS |
