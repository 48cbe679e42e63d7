# Where the time goes under the read-heavy loads

## The problem

`history` and `edits` must hold 25,000 commits/s on two cores a copy, and `fanout`, `uneven` and `rush` on four, also with `--memory 1GiB`. Most of those rows had never been timed.

## Method

`testing/production SETTING --seconds 55 --stages --each-second`, once for each row, with two or three rows side by side on a 32-core AMD EPYC virtual machine. The build is `ba75e93f` with [the quicker restart and gets](../storage/two-terabytes.md#a-second-round).
A follower was sampled from its 40th second to its 50th. **Every row has the benchmark's mark:** its generator was over 1 ms late, and in most the host withheld cores. No answer was wrong.

**The limit** of a commit's wait is one sync of 1 ms and two hops over loopback, about 1.5 ms. That of CPU is the [floor's probe](../commits/production-setting.md#where-its-cpu-went), about 10 µs a commit with its reads, on another machine.
One partition has one end for each phase, so the table has the typical request and the slowest 1%.

## The table

| Load, cores a copy, memory | Commits: p50, p99, ms | Reads' p99 | A read's mean wait: to gather, for its barrier, for a thread, for its answer | Cores busy; withheld | A follower's µs a commit: reads and callers, commits, network, background | Why the slowest were slowest |
|---|---|---|---|---|---|---|
| `history`, 2, 4 GiB | 9.3, 48 | 258 | 1.3, 2.4, **4.2**, 0.6 | 65%; **10%** | 26, 17, 7.9, 2.9 | The host, at the top of each swing |
| `edits`, 2, 4 GiB | 9.0, 31 | 27 | 1.1, 2.1, 0.3, 0.1 | 60%; **11%** | 20, 18, 8.5, 2.7 | The host |
| `customer`, 2, 1 GiB | 10.2, 59 | 1,671 | 2.0, 2.4, **3.7**, 0.7 | 71%; **9%** | 26, 17, 5.9, **13** | Flushes and the host together fill the cores |
| `history`, 2, 1 GiB | 7.2, 20 | 1,360, and 25,444 were refused | 1.4, 1.8, **4.8**, 0.6 | 75%; 1.4% | 27, 16, 7.2, **9.5** | Once flushes have begun, the top of each swing fills the cores |
| `edits`, 2, 1 GiB | 6.8, 14 | 11 | 1.0, 1.5, 0.2, 0.1 | 68%; 1.1% | 23, 16, 7.8, 9.1 | No one cause: the usual second's p99 is 13 |
| `fanout`, 4, 4 GiB | 4.0, **6.9** | 3.8 | 0.7, 0.6, 0.03, 0.06 | 39%; 0.1% | 26, 16, 13, 2.4 | It holds |
| `uneven`, 4, 4 GiB | 3.9, **6.6** | 4.6 | 0.7, 0.6, 0.07, 0.09 | 39%; 0.1% | 32, 16, 13, 2.2 | It holds |
| `uneven`, 4, 1 GiB | 4.6, 77 | 75 | 0.8, 0.8, 0.1, 0.1 | 51%; 0.9% | 38, 21, 14, 9.9 | Two seconds in which the generator was as late. The usual second's p99 is 7.3 |
| `rush`, 4, 4 GiB | 4.9, 115 | 110 | 0.3, 0.6, 0.02, 0.05 | 42%; 1.9% | 29, 19, 16, 3.0 | The generator, 104 ms late |
| `rush`, 4, 1 GiB | 4.9, 117 | 105 | 0.3, 0.7, 0.04, 0.07 | 47%; 1.1% | 33, 20, 16, 9.8 | The generator, 102 ms late |
| `crowd`, 4, 4 GiB | 4.5, 79 | 65 | 0.05, 0.5, 0.02, 0.03 | 42%; 2.0% | 31, 19, 18, 4.1 | The generator, 56 ms late |

"Commits" are the pipeline's threads and the syncs. "Background" is flushes, merges, checkpoints and timers. The disks were in memory.

**The last three rows measured the generator,** which was a mistake of the method: side by side it had four cores, and so two threads, for bursts of 600,000 requests a second.
Alone on the machine for 15 s each, at `35dc8643`, `rush` had a p99 of 91 ms, 41 in the usual second, and reads of 16. `crowd` had 125, 23 and 41. The generator's four threads were still 9 and 48 ms late.
A burst is 10,000 commits in 50 ms. To stay within 10 ms, four cores would have to spend at most 24 µs on each.

## What stands in the way

- **On two cores, the sum of the CPU.** `history` swings up to 33,000 commits/s. At 59 µs a commit that is 1.95 cores, so reads queue for as long as the top lasts: up to six seconds in a row had a read p99 over 200 ms.
  Before the first flush, at about 50 µs, no second had one over 30. To leave a fifth of the cores free at the top takes 48 µs with the flushes, which is five times the floor.
- **No part is large.** On a busy machine, a read thread's time was: putting the log's keys in order 18%, placing a group's reads 18%, kept pages 14%, prefetching 10%, reads that miss both the log and the pages 10%, and decoding 7%.
  In flushes no function had over 7%. So nothing here was changed for these rows.
- **On four cores the callers' threads cost more,** 26 to 30 µs a commit against 12 to 18, since idle threads answer smaller batches. In their profile the kernel's switches and wake-ups come first, at over ten times any function of ours.
  That is spare capacity being spent on waits, and it would shrink under load.
