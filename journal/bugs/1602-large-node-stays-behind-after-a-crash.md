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

**Test.** `stuck/large-node-stays-behind-after-a-crash`. It needs the forged store, so CI skips it.
