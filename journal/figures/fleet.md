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

At 300 and 999 machines the load came from each partition's own machines: 999 nodes leave no machines for separate
generators, and a generator on a neighbour would make one fault look like two. The price is that a power cut takes
a third of the load with it, so the percentiles lack that outage. At 30 machines the load has machines of its own.

### Time without wall clocks

The first rig scheduled by wall time, and raised a false alarm as soon as we skewed a clock (below).

| Option | Why not, or why |
|---|---|
| Each machine counts from its own start | Starts differ by seconds, and a machine that returns knows nothing |
| Read the wall clock once, then count monotonically | Fails on a clock that is wrong from the start |
| Ask any machine that knows, over UDP, then count monotonically | Chosen. An answer is used only if it took under 50 ms |

Observers stamp their lines with wall time, so the rig converts each by the offsets that it has seen. Across a jump
a stamp has two meanings, and the rig takes the later, which counts against the observer.

### One node of a partition at a time

A fault now asks `cluster status --partition` first, and waits up to half a wave. In the first 30-machine run with
that, 4 faults waited 1.9 to 5.4 s and 11 were skipped, and no commit waited over a second. Under the clock alone,
a like run had stopped one partition for 9 s. A review pointed out that a run whose faults are all skipped would
pass. Requiring each kind to strike once still let a slow recovery excuse the next fault, so every planned fault must
now strike, and the runs here that skipped some do not pass. Faults from outside still go by the clock, and so overlap.

### Destroyed machines

A destroyed machine takes its records along. If it had a witness, roots that only the witness was given would look
like phantoms at the other observers. So the plan names the machines that will be lost, and they run no witness
until they return. Each load machine has witnesses instead. What the lost machine's own observer showed is never
checked.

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

### One and two cores, with the load elsewhere

On the plain disk, with the load on another machine, both sizes keep up with 25,000 commits/s. So "one core holds
12,000" had measured the generator and the observer too. These are runs of 60 s on three copies, at 8e5b8db.

| p99, ms | One core | Two cores |
|---|---|---|
| As it was | 541, 766, 1,565 | 23, 32, 63 |
| Checkpoints and compaction at nice 10 | 248 | 29 |
| The same under `SCHED_IDLE` | 553 | 28 |
| Nice 10, and `SCHED_BATCH` for the store's threads | 197 | 23 |
| At most two batches in flight, and appends on one thread | 324 | 49, with p50 up from 10 to 14 |

We expected hand-offs between threads to be the cost. They are under 2% of it. A one-core leader's time goes to
the shard appends (21%), the network thread (19%), the machine's tunnel (17 to 22%), BLAKE3 (8%) and checkpoints
(5 to 10%), and its host takes up to 15% away. Nothing is idle, so batches grow until they pay for their appends,
and that is the wait. No scheduling helps a full core.

On two cores the seconds before the first checkpoint had a p99 of 11 to 13 ms, and later ones 15 to 35. So we tried
the checkpoint's pace, at a6097cd, which already made them less often:

| Two cores | p99, ms |
|---|---|
| Eight syncs at a time over 4 s, every 15 s | 16.4, 20.1, 20.5, 20.9 |
| Two at a time, over up to 12 s | 13.9, 14.7, 20.0, 22.4 |
| Every 50 s | 27, 38 |

The second is within the noise and the third is worse, so neither was kept. Turning checkpoints and flushes off
showed nothing either: the store then runs into its own throttle. One trap cost 15% of a core: these machines hand
free pages back to their host, so memory must be warmed by filling the page cache, and not by touching it once.

Alternating 8e5b8db and 3e48b7f on the same machines, three times, one core's p99 went from 350–420 ms to 202–362,
and its p50 from 60–102 to 50–56. On two cores p50 went from 9.5–11.1 to 8.5–9.5, and p99 from 23–41 to 18–41,
which is no clear change.

## What the runs showed

Two 30-machine runs at 5cdda7f came before those in the manual. On plain disks, with 24 faults, the fleet's p99 was
56 ms and the spared partitions' 26 ms, and one check failed (the write under skew, below). On loop devices, with a
zone and a full disk too, it was 324 ms, and every check passed.
A run of 80 s on 9 machines at 36bcc0b, with an emptied disk among its faults, also passed every check.

- **Resting nodes wrote.** At 300 machines, 3 of 600 nodes wrote one page while they got only empty commits. At
  30 we had seen none, and the store's own tests, which count its calls, cannot see it: a read changes a file's
  access time. The rate fits the scrub, whose first pass starts at a random time. Files are now opened with
  `O_NOATIME`. The figures for 300 machines are from before that. At 999 machines, after it, no node wrote.
- **One false alarm.** In the first 30-machine run two clocks of one partition were set
  2 s ahead and 2 s behind, and the check that a resting node writes nothing failed on exactly those three
  machines. The rig schedules by wall time, so one machine began the load while another still measured. That is why the rig
  has its own clock.
- **A resting node wrote under skew, and the new clock was not to blame.** One node of 28 wrote one page. Its clock
  was an hour back, which put `/etc/hosts` in its future, so every name lookup for gossip wrote that file's access
  time. A three-line script did the same there (4,096 bytes a lookup, and 0 on a machine with a true clock). We left
  the check alone and name hosts by address. The search also found a real one: the node read its own `map` file
  without `O_NOATIME`, which wrote once a day, or at each gossip once the clock had gone back.
- **A zone failed during a replacement**, and that partition waited 7 s for the zone to return. It had one whole
  copy left, so waiting is right. We saw the same once on 9 machines, during a rebuild.
- **A partition is open to a second fault for longer than the first lasts.** At e824e5d the zone caught four of ten
  partitions that way. One had had a full disk for 15 s, which ended 11 s before. On a disk of 8 GiB, history did not
  cover that, so the node was fetching files. One follower with no fault also fell 2.5 s behind for 12 s, on a loop
  device, on a machine whose host took a fifth of its time. Its observer said stale. We did not find more of a cause.
- **Our first figure for isolation was unfair.** Spared partitions had a p99 of 17.0 ms while any other was
  unwell, and 12.5 ms while none was. But none was only in the first 6 s, before any checkpoint. In the same run,
  the two seconds after each fault began had 16.8 ms, and all other seconds 17.0.
- **One partition stopped for 9 s.** A wave of faults killed a second node while the first was still rebuilding
  an emptied disk. That is two of three, and waiting is right. That schedule went only by the clock.
- **The plots were wrong at first**, because a restarted generator numbers its seconds from its own start.
- **Memory.** The same machines showed the allocator doubling a node's memory: see [allocator](../storage/allocator.md).
- **The customer load does not fit on these machines** beside its generator. On 4 cores capped at 16,000 IOPS, a
  lone node with 1 GiB held 25,000 commits/s and 125,000 reads/s on one machine of three (p99 10 ms, reads
  4.5 ms), and fell behind on the two slower ones. It took 64 to 95 µs of CPU for each commit and its five reads.
- **One read stream was one core.** A long run of the customer load fell minutes behind on a node with cores to
  spare, because each stream's reads were answered by one task. Long batches are now shared among tasks.
- **Large budgets overshot.** In that run a node with 2 GiB reached 2.5 GiB. One arena, trimming and a lower
  `mmap` threshold each changed the peak by 6% or less, so it is not fragmentation between arenas. The store now
  spends only three quarters of a budget above 256 MiB. Side by side on 1 GiB, with the customer load overrunning
  both for 270 s, that took the peak from 1,548 to 1,324 MiB. The limit is 1,152, so it is still missed there.
- **`cluster status` took 2.9 s for 999 nodes**, and with TLS it was wrong. See [its own entry](../control/cluster-status.md).

## Connections that stayed blocked after a rebuild

Under the customer load with follower reads, one partition fell 13 s behind while a copy was rebuilt. Its generator
then got almost nothing through for the last 45 s, although the partition was healthy and other clients went on
committing, at about 20 a second.

- **What the records said.** We guessed at a client that resends for ever, and that was wrong: it never resends to a
  leader that is only slow. For 16 s each commit that timed out was matched by one that was saved, and 30 s later as many
  timed out again. So two of the four connections seem to have been dead and two well, and the dead ones' requests filled
  the generator's limit on requests in flight. `Locate` got no answer from a node that was serving others.
- **The cause.** A lane for reads uses another replica while its own is away, and leaves it every 5 s to look again. It
  left by dropping the answers. hyper does not reset a call whose request body is waiting for flow control, and h2 discards
  a dropped call's answers without giving back the stream's window. So the node stopped answering, then stopped reading, and
  the unread requests kept up to half of the connection's window for good. Two or more such calls block the connection, commits
  included. Pings need no window, so nothing closed it.
- **The fix.** A stream that is left is read to its end (`lane/call.rs`). The node then answers reads that no one wants: at
  most a stream's window, 2 MiB, and a few batches each time. A reset would be cheaper, but hyper offers none at that point.
  Closing the connection would disturb its commits.
- **The test.** `reads_that_leave_a_backlog_at_the_leader_do_not_block_its_commits` scripts it. Before the fix it failed
  with the run's own message, "gave no answer in 30s (last: …: no answer in 2s)".
- **Not shown.** The nodes' logs were gone, so that this bug caused that run's stall is an inference. Three runs of the
  overloaded customer load on one machine, with a follower dead, did not stall even without the fix. 0.1.0's client leaves
  streams in the same way, but we did not run it.

## The fleet of 0.2.0

We meant to run 30, 300 and 900 machines. Of eight requests for machines, four were turned down outright and two were met in part, and the most that
we held was 78, generators included. So the fault run had 15 nodes, and the others 18 to 39. Their p99s were 20 ms for lone nodes, 112 for three copies on two cores, and 946 on one.

- **One machine misled us.** Pinned to one core there, a node had a p99 near 10 ms. On one-core machines of its own it had 100 to 1,000. Their cores
  are about half as quick, the tunnel takes a sixth, the host up to a fifth more, and each wake-up or disk request leaves the virtual machine. We
  first measured there half way through the work, and should have started there.
- **Reads are now the cost.** In a follower under the customer load, the read threads took 111 to 159% of a core, commits 29 to 48%, and the tunnel's
  processes about 60%. We had spent most of the effort on commits.
- **The rig passed a run in which a client was stuck** (above). It judges promises, and a request that is never sent breaks none. We found that stall by
  reading the seconds. The same run after the fix did not stall, though the same partition fell as far behind.
- **Both earlier fault runs passed too,** on loop devices at 1ec0b2e and on plain disks at da6caee. They saved 119,489 and 112,457 commits a second.
- **The lost machine only lost power and stayed off.** A destroyed one might not have been given back. A machine that returns empty was covered by the
  rig's emptied disk alone.
- **Lone nodes at da6caee,** on 18 machines with two of four cores offline, had a p99 of 26 ms where there was no fault.

## The whole fleet, at a9cac7e

For a later build, 979 machines could be had. The figures are in [their own entry](fleet-0.2.0.md).

- **Thirty machines passed at the first try,** on both kinds of disk. A rebuild no longer overruns four cores: the requests that failed fell from
  5.1 million in five partitions to 0.4 million in ten.
- **The rig now names missed targets,** and counts requests that were never sent. Its exit code still judges only promises.
- **We ran 900 one-core machines without trying 30 first.** One partition on such machines had kept the rate, with nothing beside its nodes. The fleet, with an observer and a witness
  on each core, saved 19,000 commits/s a partition on true one-core machines and 23,300 on those with a core offline. Thirty would have shown that for a thirtieth of the price, and we
  would have used two cores. Starting the machines took nine minutes and most of what we could spend, so there was no second run.
- **Five of those nodes wrote when they should have rested.** Their logs were not kept, so we cannot tell a backlog of merges from a fault. The check stands, and the run failed it.
  The next step is one overloaded partition on slow cores, watched until it rests.
- **Shedding changed what overload looks like.** Half of all commits waited under 262 ms in a fleet that was a sixth short. But a refusal counts as an endless wait, so every p99 is lost.
- **The half-hour run shared its hosts with the fleets,** to save time. It was worse than [the one before](../storage/long-runs.md#the-half-hour-run), and we cannot say how much of that they caused.
