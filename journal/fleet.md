# Testing a fleet

## The problem

Hundreds of machines must run load, fail, and be checked, with no remote shell between them, and with too
much history to gather: a partition returns about 500 roots a second, and its three observers show 300.

## The rig's shape

| Option | Why not, or why |
|---|---|
| A controller that drives agents | It is a second distributed system, and it must outlive the faults too |
| Every machine works out the same plan from the same arguments | Chosen. After a power cut, the same command goes on where the plan is |

Most promises are checked where the history lies. A slow *witness* client beside each node records all that
it sends and gets, and `bench` checks its own answers. Only one check needs several machines: that an observer
shows only returned roots. For that, each keeps the roots whose hash is divisible by 16, so all keep the same
ones without agreeing on anything.

The load comes from each partition's own machines. Separate generators would be cleaner, but 999 nodes leave
no machines for them, and a generator on a neighbour would make one fault look like two. The price is that a
power cut takes a third of the load with it, and that a cut-off machine's generator reports its own outage.

## How large a machine

One partition for each size, 25,000 commits/s of the standard load, 1 ms added to each sync, single runs of 20
to 40 s. Each machine also ran a generator, an observer, and the tunnel that carried its traffic.

| Machines | Disk | p50 ms | p99 ms |
|---|---|---|---|
| Three of 1 core, at 10,000/s | ext4 on a loop device | 40 | 700 |
| Three of 2 cores | loop | 21–24 | 113–138 |
| Three of 4 cores | loop | 13–18 | 35–40 |
| Three of 4 cores | plain | 9–11 | 15–18 |
| One of 2 cores | loop | 7–17 | 31–193 |
| One of 2 cores | plain | 5 | 12 |

Two cores keep up with the rate, with 8% to spare, but not with the latency. So the fleet runs use four. We
first blamed the engine for the whole gap. Half of it was the loop device, which is the only disk on those
machines that loses its unsynced writes in a power cut, and which syncs through a second file system.

## What the runs showed

- **Resting nodes wrote.** At 300 machines, 3 of 600 nodes wrote one page while they got only empty commits. At
  30 we had seen none, and the store's own tests, which count its calls, cannot see it: a read changes a file's
  access time. The rate fits the scrub, whose first pass starts at a random time. Files are now opened with
  `O_NOATIME`. The figures for 300 machines are from before that. At 999 machines, after it, no node wrote.
- **One false alarm.** In the first 30-machine run two clocks of one partition were set
  2 s ahead and 2 s behind, and the check that a resting node writes nothing failed on exactly those three
  machines. The rig schedules by wall time, so one machine began the load while another still measured. We kept
  the check and state what it needs. The same check passed wherever clocks agreed, so it has not been seen to
  pass under skew; the other checks did.
- **One partition stopped for 9 s.** A wave of faults killed a second node while the first was still rebuilding
  an emptied disk. That is two of three, and waiting is right. The schedule promises one node of a partition at
  a time only by the clock, not by its health.
- **The plots were wrong at first**, because a restarted generator numbers its seconds from its own start.
- **Memory.** The same machines showed the allocator doubling a node's memory: see [allocator](allocator.md).
- **The customer load does not fit on these machines** beside its generator. On 4 cores capped at 16,000 IOPS, a
  lone node with 1 GiB held 25,000 commits/s and 125,000 reads/s on one machine of three (p99 10 ms, reads
  4.5 ms), and fell behind on the two slower ones. It took 64 to 95 µs of CPU for each commit and its five reads.
- **One read stream was one core.** A long run of the customer load fell minutes behind on a node with cores to
  spare, because each stream's reads were answered by one task. Long batches are now shared among tasks.
- **Large budgets overshot.** In that run a node with 2 GiB reached 2.5 GiB. One arena, trimming and a lower
  `mmap` threshold each changed the peak by 6% or less, so it is not fragmentation between arenas. The store now
  spends only three quarters of a budget above 256 MiB. Side by side on 1 GiB, with the customer load overrunning
  both for 270 s, that took the peak from 1,548 to 1,324 MiB. The limit is 1,152, so it is still missed there.
- **`cluster status` took 2.9 s for 999 nodes**, from a one-core machine that was also running a node and its load,
  while others were down or paused. The target is 2 s. We did not try it from a machine of its own.
