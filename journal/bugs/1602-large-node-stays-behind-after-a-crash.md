# 1602. After a crash, a large lone node that has too many reads stays behind its commits

Status: open
Found by: `large --reads 5 --then crash` on a forged store of 2 TB

**How it shows.** The node has four cores, which cannot answer 125,000 reads a second even when warm. After `kill -9` it saves 12,000 to 30,000 of the 25,000 commits a second for ten seconds or more, so waits stay at 3 to 5 s, and once reached 11.
The clients' queues fill, and the benchmark counts the commits that it could not send as failed. No answer was wrong.

**Cause.** A commit whose counter's tables are cold takes about 100 µs, so catching up needs nearly all four cores. Reads, the first checkpoint and the ordering of logs keep their usual shares:
see [where the time goes](../storage/two-terabytes.md#a-third-round). The first guess, that scans order every log, is only a small part.

**What failed.** The fix of [bug 1601](1601-cold-reads-fall-off-the-rings.md) took the slow way of reading out of the profile, and the commits caught up no sooner.

**Commits now go first, which did not cure it.** When a job of the commits' reads ends while another has waited 20 ms for its turn, they count as catching up for 100 ms. Read threads then rest seven times as long as they work,
and background work rests too, unless it is behind or awaited. Reads that hang end no job, so they throttle nobody. Unit tests in `order/turns.rs` and `governor/mod.rs` cover the rule. The read threads' rest has none.

These are kills of a forged store of 2 TB under 30,000 commits/s and 150,000 reads, on four cores of an AMD EPYC machine that ran other benchmarks too. No answer was wrong.

| Two kills each | Seconds with a commit p99 over 200 ms | Requests that failed, all told |
|---|---|---|
| Neither rests | 4, 3 | 1,002,000, 931,000 |
| The read threads rest | 3, 3 | 835,000, 680,000 |
| Background work rests | 6, 2 | 938,000, 593,000 |
| Both | 3, 3 | 810,000, 833,000 |

So that gains a second at most, and **on those cores the bug did not show at all.** On two cores of a crowded machine, at 20,000 commits/s, it took 4 and 5 s with no rest, and 8 and 8 with the read threads' alone.
In a profile of those, the read threads had a tenth of the cores, and the first checkpoint up to a third. Both rests together were only run there at lower rates, where they saved up to a second of two or three.

**What stands in the way.** A node catches up at only 45,000 to 69,000 commits/s on four cores, even while the others rest, so slower cores have no slack at 25,000. A cure needs cheaper cold counters.

**A small form shows it without the forged store:** one core, 6,000 commits/s, and the logs of 600,000 commits. There the time goes to loading those logs, and not to cold tables. These are the first four seconds of a release build, by thread:

| Thread | Share of the node's CPU |
|---|---|
| Loading logs for commits | 37% |
| Reads that load or order a log, which do not rest | 18% |
| The warm-up | 16% |
| The read threads, the commits' own, the checkpoint and the network | 10, 7, 7 and 5% |

No function has over 9%. **With no reads at all it still takes four seconds, against five,** so no rule for reads can cure it. With reads, commits failed too.

**Resting those slow reads failed.** Each of their threads kept its permit for its CPU time, times seven, times their number. With 300,000 commits in the logs and a debug build, in three pairs of runs:

| | Seconds with a commit p99 over 200 ms | Commits saved, of 90,000 |
|---|---|---|
| As it is | 4, 5, 5 | 77,800, 78,900, 77,000 |
| They rest | 6, 5, 6 | 89,800, 77,300, 90,000 |

Fewer commits failed in two runs, but it caught up no sooner, and the script still failed. So it was not kept. A cure needs a commit to find its keys without its shard's whole log being indexed first.

**Test.** `stuck/node-stays-behind-after-a-crash`, which is expected to fail. `stuck/large-node-stays-behind-after-a-crash` needs the forged store, so CI skips it.
