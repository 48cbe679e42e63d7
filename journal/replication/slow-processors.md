# A leader on a slow processor

## The problem

Two of 153 partitions shed 151,000 requests with no fault. Each leader was 85% busy beside a follower at 30 to 50%. Its waits were for its own work, which the [examination](sick-leaders.md) excuses.

## What tells a slow machine

Thirty machines of two cores timed six small pieces of work, every 150 ms, beside 25,000 commits a second. All named the same processor. These followed throughout:

| The node's cores | Sorting 2,048 numbers, µs | A map of strings | Dependent multiplications | Independent arithmetic | System calls |
|---|---|---|---|---|---|
| 0.63 | 38 | 134 | 21 | 26 | 49 |
| 0.65 | 43 | 147 | 22 | 31 | 53 |
| 0.79 | 44 | 154 | 23 | 29 | 54 |
| 0.92 | 58 | 191 | 26 | 34 | 62 |
| **1.18**, and it fell behind | **94** | **382** | 24 | 25 | 51 |

**Wrong guess: any piece of work would do.** The slowest machine was as quick as any at arithmetic, so a hash would have missed it. Why it was slow is not known.
The times were about the same before the load and under it, on leaders too.

## Options

| Option | Verdict |
|---|---|
| Compare how busy the machines are | Not built. Reads alone can make any leader three times as busy as its followers |
| Compare the CPU that each copy takes for the same entries | Not built. A leader orders and a follower checks, so the work is not the same, and its ratio depends on the load |
| Time the sort, keep the least time, and hand over for 1.3 times the power | Built. On ten partitions of like machines it made 11 handovers in 144 s, three of them straight back to a node that had just given way. The least time was 31 to 40 µs beside a median of 47, probably by the luck of an idle second thread. A host's share counted too |
| **The median time, 1.6 times the power, and never to a node that has lately been sick** | Chosen. A busy second thread explains no more than 1.5 |

Power also counts the cores, so that one quick core does not beat four slow ones, and leaves out the host's share of the time that they had work. The piece takes 0.03% of a core, and only during an examination.

The rule needs no way between the followers, so it holds while one is away. That is when a leader is picked with no look at its machine.

## Figures

On [ten partitions](../where-the-time-goes.md#ten-partitions-through-every-fault) of two cores, under the same faults but on other machines, the first rule made 16 handovers in 180 s and the chosen one 2, neither of them back.
**Its gain was not measured by itself:** the one very slow machine of that run never led. In a fleet of 155 partitions on three cores it made 19, and at most two in a partition.
In the simulation an overloaded leader gave way within 3 s in each of 20 seeds, and two seeds of an hour's noise had no handover.

## What it does not catch

- A slow follower while the other is away. Every commit then needs both machines, whichever leads.
- A leader that is held back by a quota, whose machine has time to spare.
