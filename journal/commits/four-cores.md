# 60,000 commits a second on four cores

Three pinned copies were overloaded by `customer` at 60,000/s, some 20 s into a run. We took each second's waits, each kind of thread's time
running and waiting for a core, and a timestamp at each stage. [four-cores.patch](../patches/four-cores.patch) has those and the switches. **The rate was not reached on the quiet machines.**

*Quiet* runs are on two 32-core AMD EPYC machines, where the copies share one disk with ext4 and no journal. They are single runs of 45 or 55 s, and one setting's p99 varied more than any two settings differed.
*Shared* runs are on tmpfs, on an Intel machine that was also compiling. A busy loop at idle priority on each pinned core keeps the compilers away, which took a p99 from 11 ms to 6.
It also spares a core its waking, so it flatters.

## What fills up

| When | What | Done |
|---|---|---|
| The first two seconds, with medians of 250 ms | Each caller's first message made it *light*, so the [shares](../network/shares.md) kept a short queue for 2 s | A caller is light only until it proves otherwise. The first second's median is now 7 ms, and its p99 still 100, while logs are created |
| Second 22, for 130 ms on tmpfs | All three order stages stop together, where they may grow the reserve. We first blamed the throttle | [reserve](../storage/reserve.md) |
| From about second 36 | A follower's two read threads run or wait for 175 to 195% of the time. Reads then go to the leader too, and all reads together take 5.7 cores, from 2.8 | Three threads: [read-turns](../reads/read-turns.md) |
| From second 26, on the second machine | Medians of 10 to 85 ms with a core idle on each copy, and 450 batches a second. The shared disk is the likely cause, which we did not prove | Nothing |

The order stage is not the limit: it takes 4 µs a commit. Nor is the generator, which was under 1 ms late until the nodes fell seconds behind.
In the best quiet run, after second 36, in percent of a core:

| | Reads | Commit threads | Network | Flushes | Checkpoints | Syncs | Helper | All |
|---|---|---|---|---|---|---|---|---|
| Leader | 2 | 80 | 73 | 29 | 8 | 15 | 9 | 216 |
| Follower | 115 | 61 | 49 | 37 | 19 | 15 | 10 | 307 |

So a follower is three quarters full at best, and its commit threads wait for a core almost as long as they run. No one stage has the tail.

## One network thread

[waits](waits.md) kept a second worker for fear that one would fill. But a stream's messages grow with the load, so only single calls and crowds of connections need it.
A node of under eight cores now has one, and those connections move to a second runtime. Shared, run by run:

| | Two workers | One, and the second runtime |
|---|---|---|
| `customer` at 60,000/s, 12 s: the network's percent of a core on the leader; a follower | 84; 62 | 64; 49 |
| The same, 6 s: all copies' µs a commit | 67.6, 68.7, 72.6 | 66.3, 61.9, 61.7 |
| `crowd`, 7 s, the same | 130, 119, 123 | 111, 115, 112 |
| The standard load's peak, thousands a second | 145, 264, 236 | 250, 220, 234 |
| Single gets on 8 connections, by `h2load`, thousands a second | 113, 104, 109 | 119, 121, 121 |

The machine was too busy to show any change in the waits. With no second runtime, and no sharing of batches among cores, 256 connections peaked at 70,000 of `customer`, where six reached 151,000.

## What lost

| Tried | Result |
|---|---|
| Sharing a batch among cores from 512 parts each, not 128 | No CPU saved at 60,000/s, and the peak fell from 220,000–250,000 to 147,000–171,000. The second quiet machine's runs had this on |
| `SCHED_IDLE` for reads and flushes | Commit threads waited for a core 15% of the time, not 50 to 80, and an overload left their p99 at 15 ms. But reads failed, and any other process could starve them |
| Nice 10, or 19, for those and checkpoints | Overloaded as before |
| Slices of 0.3 ms for them | Shared, 85,000/s: the median second's p99 rose from 26 to 39 ms |
| A core kept for the network thread | The other three filled sooner: p99s of 80 to 270 ms in the last seconds |
| A batch every 1.5 ms | 13% of a core saved on each copy, for 0.6 ms on the median. Overloaded as before |
| Half as many messages from clients | 7% of a core saved, for 0.2 ms, and [more between machines](../network/packets.md). Overloaded as before |
| Four workers in the generator, not ten | Nothing |

## `crowd`

Quiet, in 20 s, its p99 was 158 ms, and 22 for reads. A new store's first burst makes that: the median second had 53 ms. A window of 16 MiB in place of the shares' gave 150 and 46.
A burst brings 200,000 commits a second, which is about the peak of the write stage on the faster machine, and the first ones also miss the key cache with every counter.

## Where it ended

[Another entry](../figures/figures-0.4.0.md#four-cores-a-copy) has the figures, with that time's changes to reads and to the write stage. 60,000/s holds on the shared machine, but that is mostly the machine:
there `a93f1730` had a p99 of 9.4 ms and 26 for reads, in one run. Without the busy loops, and beside the compilers, the new build had 49 and 371.

On a quiet machine the leader's network thread is 80% busy even at 30,000/s, so a message costs far more there than its commits do. We suspect the waking of the core that it goes to.
Fewer messages from a busy node, and a disk for each copy, are what to try next.
