# 1602. After a crash, a large lone node that has too many reads stays behind its commits

Status: open
Found by: `large --reads 5 --then crash` on a forged store of 2 TB

**How it shows.** The node has four cores, which cannot answer 125,000 reads a second even when warm. After `kill -9` it saves 12,000 to 30,000 of the 25,000 commits a second for ten seconds or more, so waits stay at 3 to 5 s, and once reached 11.
The clients' queues fill, and the benchmark counts the commits that it could not send as failed. No answer was wrong.

**Cause.** A commit whose counter's tables are cold takes about 100 µs, so catching up needs nearly all four cores. Reads, the first checkpoint and the ordering of logs keep their usual shares:
see [where the time goes](../storage/two-terabytes.md#a-third-round). The first guess, that scans order every log, is only a small part.

**What failed.** The fix of [bug 1601](1601-cold-reads-fall-off-the-rings.md) took the slow way of reading out of the profile, and the commits caught up no sooner.

**Left to try.** Refuse cold reads, and rest the first checkpoint and the ordering, while commits' own reads wait for a turn. `order/turns.rs` knows when they do.

**Test.** `stuck/large-node-stays-behind-after-a-crash`. It needs the forged store, so CI skips it.
