# The reserve for a full disk

Deletes on a full disk live on a file that the store gives up. The outside checker filled a tmpfs, freed it, and filled it
again a few seconds later: 22 of 72 deletes were refused. The simulated tests had never filled a disk twice from outside.

**It came back too late.** Only a checkpoint made the reserve again, while puts resumed at once. Now the order stage makes
it before it admits data, and so does a follower before it takes an entry. With the reserve in place that costs one atomic
load. Open does not make it, since opening a clean store must write nothing.

**It went too late.** If the disk filled between a delete's admission and its write, the batch was rolled back and refused,
and only then was the reserve given up. Two ways out were weighed; only the second was built.

| Way | Price |
|---|---|
| Order the batch's deletes again after the rollback | Every commit's body is kept until it is saved, and a decided identity must be undecided. A replica has already restarted by then |
| Give up the reserve and repeat the write | Puts that were already in flight use some of the reserve |

Only creates and writes of shard logs and commit segments are repeated. A failed sync never is, and tables and spare
segments must not eat the reserve.

**It went whole.** Whatever is freed, another program may take. So the file is now cut by what is lacking: the write, the work that has booked,
a checkpoint, and a thirty-second of the reserve for the file system's own needs. A write that fails all the same frees half of the rest, and writes that fail together share that.
Flushes, merges, checkpoints and opens stop at a quarter of what the last delete left, so their retries cannot drain it.

| Way | Why not |
|---|---|
| A fixed part for deletes | Once deletes had used the rest, no merge could free what they deleted |
| Write inside the reserve | A delete needs blocks in its shards' logs, a mark, tables and a manifest. No portable call moves blocks between files |
| Keep the rest under a quota too | No look shows what work lacks there. So when the disk denies the reserve its room back, all but the quarter goes |
| Book only what is free | Tried. Flushes then ran one at a time, each behind a checkpoint, and `stuck/small-deletes-block-large-ones` failed. Once the reserve has given any room, bookings count on the rest |
