# Making three copies fast

Three copies at 25,000 commits/s had a p99 of 8.6 to 16 ms against a target of 10, and a median of 6.1 where the
library's was 3.3. Nobody knew where the rest went. Current figures are in
[performance](../figures/figures-0.1.0.md). Those here are single runs of 8 to 30 s, with 1 ms added to each fsync, and
with the three nodes and the load on one machine and one disk.

## One commit's life

A throwaway build logged the time of every hand-off for one commit in 61, in all four processes. Means in µs at
25,000/s, on one 8-core VM, in two runs a minute apart:

| Step | Before | After the next two changes |
|---|---|---|
| In the client's queue | 423 | 41 |
| To the leader's store | 152 | 91 |
| Waiting for the next batch | 919 | 932 |
| Ordering | 58 | 48 |
| Until Raft has the entry | 558 | 224 |
| To the quicker follower's write stage | 188 | 157 |
| Its appends, roots and record | 517 | 407 |
| Its sync, and the wait for the one before | 1,426 | 1,381 |
| The acknowledgement | 144 | 125 |
| Finishing, and back to the caller | 230 | 178 |
| All | 4,623 | 3,592 |

The second run fell in a quieter minute: steps that did not change are about a sixth shorter in it too.

**The client waited for a timer.** With 16 requests in flight it gathered new ones "until the next millisecond".
Tokio has no finer timer, and a message for each commit costs too much. But the number in flight is the rate times
the latency, so waiting for a sixteenth of that number is a timer of a sixteenth of the latency, and needs no clock.
Between 4-core machines, an eighth, a sixteenth and a thirty-second gave medians of 7.4, 6.7 and 7.6 ms, which is
within their noise. A sixteenth sends half the packets of the last.

**A commit waited for two rounds of appends.** The shard roots came out of the appends, so the leader had nothing
to send until they were done. Now the write stage's first pieces of work are the hashing, the piece that ends it
sends the batch, and the appends go on beside that. A follower and a lone store overlap the two in the same way.

**The client's one task copied too much.** It cloned each commit, encoded the clone and freed both, all in another
core's memory: 3.7 µs a commit. Callers now encode their own. Runs before and after differed by more than this could,
so the gain is not measured.

**The tail was the disk.** The p99 of single seconds went 12, 7, 11, 6, 11. Every two seconds all three copies began
a new segment of the commit log at once, since their records have the same sizes, and each wrote its zeros 4 MiB at
a time. With steps of 256 KiB the pattern is gone, and on 32 cores p99 fell from 7.9 to 7.4 ms. Sleeping 3 ms between
steps gave 7.1, and no zeros at all 7.6.

## What lost

On 32 cores at 125,000/s:

| | p50 | p99 | |
|---|---|---|---|
| The product | 7.5 | 11.2 | |
| Four network threads, not sixteen. So have the rows below | 6.9, 7.1 | 10.7, 11.6 | Too small a gain to take threads from reads |
| Entries with no root, sent before any hashing | 6.5 | 9.7 | See below |
| Batches of half the size | 7.0 | 12.7 | The wait moves from the queue to the sync |
| Twice the cores for a batch's appends | 7.1 | 11.1 | The tree is hashed by one core |
| One client, not two | 7.3 | 10.9 | |

[rootless-entries.patch](../patches/rootless-entries.patch), against `a6097cd`, is the most that sending earlier could gain:
0.4 ms on the mean. It is not safe, since no follower checks its root. Checking it one entry later would let a
follower save a wrong root and show it to observers. Sending the root in a second message would leave entries that
cannot be recorded when a leader dies between the two. And at 200,000/s the patch had a p99 of 21 ms.

## What limits the rate

At 125,000/s, 3.3 of a commit's 7 ms are syncs and waits for syncs, and in the slowest 2% it is 5.6 of 11. No other
step takes more than 0.6. Three copies at 200,000/s write about 900 MB/s to their one disk. It takes that for 16 s,
at a p99 of 11 to 22 ms, and then a sync takes over 100 ms and the load is no longer held. On a memory file system the
same load had a p99 of 11 ms, so a quicker disk alone would not quite do.

Separate machines could not settle it. Between 8-core VMs the round trip rose from 1.4 ms to 10 or 20 at 160,000/s, with
cores to spare, and 100,000/s had a p99 of 45 ms. At 25,000/s on 4-core VMs, three alternating runs of 60 s gave a p99
of 30, 17 and 37 ms for the new code and 16, 47 and 31 for the old, which measures their hosts. An hour earlier the new
code had 10.5 to 16 there. On a single VM the p99 rose and fell with its steal time, and the slowest commits had lost
their time in every step, not in one.

Two designs were not built then. The first [was later](../commits/overlapping-syncs.md):

- **Several syncs of the commit log at once** would remove about 1 ms from the mean and 2 from the tail. One sync may
  then take the error that belongs to another. Linux reports it to each open file, so a descriptor for each would do,
  but the store assumes less than that of a disk, and so does its simulation.
- **Answering once both followers have a batch,** without the leader's disk. The leader's directory would then lack
  roots that it had returned. And with one disk, or with checkpoints that start at the same record on every copy, the
  three are slow together.

## Rebuilding under load

The old benchmark timed the first seconds of rebuilding a tiny store. With 2 to 3 GB, on 8-core VMs:

| | Time | p99 | p99.9 |
|---|---|---|---|
| An empty node replays all of history, as fast as it can write (two runs) | 24, 32 s | 123, 84 | 171, 124 |
| The same, gaining 32 MiB/s on the log | 143 s | 33 | 11,806 requests failed |
| It fetches an image at 128 MiB/s, and replays the rest as fast as it can | 24 s | 8.3 | 44 |
| The image written back in steps, and the rest paced | 29 s | 7.5 | 9.8 |
| The same at half the rates, on another VM | 69 s | 19 | 33 |

We expected the image to be the trouble, and it never ran: a young partition has all its history, so the empty node
was fed from that, with no pace at all. The paced replay most likely filled its disk, as others on those machines did.
An empty node now takes an image unless the log is short, and a replay is paced.

A fixed pace would never catch up with a load above it, so a follower earns bytes from the log's growth as well as
from time. The first version worked out each wait in advance, and its test showed that it fell behind under a load of
ten times the pace: growth during a wait could not shorten that wait. It is a token bucket now, looked at whenever the
leader wakes.

## Left as it is

Where all three disks stall for 200 to 400 ms every few seconds, a leader hands over to a follower that is no better:
7 times in 14 minutes, in one run of the customer load. Each node waits twice as long before it does so again, but
none remembers how slow its followers have been.

## A handover that refuses nothing

An unrelated change moved the simulator's schedule, and the rolling restart's one seed refused a commit as superseded. A leader
gave up its answers as soon as it began to hand over. A commit that conflicts is in no log, so the next leader could not
answer its retry. Writing conflicts down would break the rule that they cost no disk work, so that was not built. The leader now stops
ordering, and waits up to 25 ms for what is in flight. 150 seeds passed, the test keeps twelve, and a handover takes 24 ms.
A leader whose disk is slow does not wait.

That limit was too short, and 0.1.0 has it. On a very busy machine, the independent check once saw three conflicts end as superseded during
drains. The simulator does the same with every job up to 10 ms late. The wait ends with the last answer, so a short limit gains nothing
unless the partition has stalled. It is now 500 ms, and the heir's time starts after it. 300 seeds passed, and the test keeps twelve.
With jobs 20 and 40 ms late some seeds still had a refusal. In those that we traced, the simulator's client had hung up, as it does after 250 ms, and
so missed the answer. A client that loses its connection can always do that.
