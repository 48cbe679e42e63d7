# Background work gives way to commits

How long each kind of work gives way is now decided by [the governor](governor.md).

## The problem

With [overlapping syncs](../commits/overlapping-syncs.md) the library held 450,000 commits/s at a p99 of 6 ms for 10 s, and of 15 ms or more for 60.
We listed every stage that took over a few milliseconds, by second. Nearly all were syncs, in one or two spells of 3 to 12 s, about 35 s
apart. In a spell the disk's mean write went from 0.2 to 1.2 ms and its queue from 4 to 16, while our own traffic had not changed.
Presumably the host writes its cache back. A spell is a tenth of a run, so it alone sets the p99.

At that rate a commit writes about 1,800 bytes: 590 of record, 445 of flush, 355 of merge, and the rest in shard logs. Only the first
cannot wait.

## Options

Runs of 60 s at 450,000/s, with 1 ms added to each fsync, on 18 cores of a 32-core virtual machine while others used the rest. The
first two runs, and the second row, are of an earlier build, with scans among the reads that check the answers.

| | p99, ms, run by run |
|---|---|
| Nothing | 14.7, 15.4, 154, 11.6, 20.5 |
| At most 512 KiB of background writes in flight ([giving-way.patch](../patches/giving-way.patch), against `89bef4b`) | 14.5 |
| A checkpoint takes the busiest logs first, before they grow further | 18.2, and no fewer bytes written |
| Merges, checkpoints, removals and the sending of logs stop until 20 ms after a slow sync | 8.9 |
| The same, for 50 ms | 14.0 |
| Merges and checkpoints take one step for each 40 ms | 11.5, 11.2 |
| And removals too (chosen) | 10.0, 10.6 |

The spells differ so much that no single pair here proves anything. But the worst run with any giving way is about the median without.

We expected the first option to work, since it bounds what a record can queue behind. It did not, which suggests that the disk is then
short of bandwidth, and only writing less helps. Stopping altogether was no clearer a gain than slowing, and a job that waits in a loop
cannot run in the simulator. Logs are still sent between checkpoints, because [the kernel would otherwise do it](dirty-pages.md), and worse.

A slow sync is one that takes 3 ms more than the quickest recent one. A multiple would fire all the time on a disk whose syncs take 50 µs.
The quickest is forgotten in about half a minute, so a disk that is simply slow is not congested for ever. Merges give way until they are
7 s late, where commits start to slow at 10. A checkpoint does until it has twice its bytes to cover, and removals until their time is up.

## What it cannot do

It moves work, and saves none. On another 32-core machine, whose disk was slower, 400,000/s overran the builds from before and after
the overlapping syncs alike, after about 30 s in each of four runs. There the later one refused commits where the earlier one queued them
for seconds, in up to 1,384 MiB. So on such a disk the limit is the bytes, and RocksDB writes a fifth fewer.

The shard logs are that fifth. A log that is flushed before a checkpoint reaches it need never be written. But most bytes stay in memory for
about as long as the gap between checkpoints. By our estimate, four times the gap would save 200 bytes a commit, for four times the replay
at a restart. We did not build it.

## What else showed

A process that reaches its memory limit trims the heap, and with a gigabyte in it that stopped every stage for 150 to 290 ms, where we had
recorded 20 to 57. That is the run with 154 ms. It takes an overrun to get there, and without the trim the limit is not kept, so it stays.
