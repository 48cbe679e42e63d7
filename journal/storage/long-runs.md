# What brought long runs down

## The problem

Three copies on 4-core machines held the customer load for 13 minutes, and then fell up to 16 s behind. The suspects were waves of flushes and merges,
deep shards, range deletes and cold reads. A lone node on two cores, with a figure for each second, collapsed the same way within three minutes, and it was none of those.
Merges came at an even 5 to 20 MB/s.

## 1. The heap

On `--memory 1GiB`, glibc's four arenas held 1,030 MB, of which 571 were in use. The store took the holes for memory that it had to give up, and giving it up made
more holes. It ended with half of its budget withheld. Then:

- The cache sat at its floor and the logs shrank to 190 MB, so there were more flushes, runs and misses. CPU went from 48 to 68 µs a commit.
- The mark at which commits are held back fell below the logs all at once: 2.7 s of waiting.
- Trims of the heap took 30 to 300 ms each, and a burst after one brought on the next.

| Allocator, single runs of the customer load | Result |
|---|---|
| mimalloc alone | 1,086 MiB on a budget of 512. On 64, 620 to 700 MiB even with no reclaim on free, no retained pages and quick purges |
| jemalloc | 18% over what is live, and on separate machines much the same as the last row. It would delete our allocator, but its build needs `make` |
| One arena | Holes still grew to 300 MB. By 200 s `_int_malloc` was a tenth of a node's CPU, under one lock, and the partition fell behind |
| **One arena, and sizes in steps of 512 bytes with their header** | Chosen. `_int_malloc` is about 2%. With steps of 1,024, a budget of 64 MiB peaked at 167 with no trim, where it had 181 and twelve |

We had blamed the arenas alone. But sizes were rounded without their header, so holes came in every multiple of 16 bytes, and each search walked them.
Steps of 512 give the store 5% more memory than steps of 1,024.

The store now measures the overhead from the most that it has spent, so its own holes do not count. That was not enough: the overhead rises for
minutes, as the cache's bytes move from data blocks to small and very large ones that the holes cannot serve. A follower still trimmed seven times in half an hour, for about 100 ms.
So the store stops growing a fifth of its budget short, and shrinks only when most of that is gone. The logs' limits are shares of what is left, so they keep their distances.

**Huge pages** for both heaps saved 9% of the nodes' CPU, in two alternating pairs of 45 s on separate machines. But commit p99 went from 20 and 20 ms to 58 and 35, presumably
from first touches while the heap grows. For mimalloc alone they saved nothing. A thread that touches the heap ahead of its growth might keep the gain, and was not built.

## The half-hour run

At `c812aa7`, with one arena and steps of 1,024 but before the headroom, on three 4-core machines with 9 GiB and 16,000 IOPS. It saved 24,992 commits/s at a p99 of 33 ms, with no collapse.

| Minutes | The median second's p99, ms: commits | Reads | Longest commit | Background CPU on the leader, % of a core | Merged, MB/s |
|---|---|---|---|---|---|
| 0 to 5 | 27 | 66 | 57 | 21 | 5 |
| 5 to 10 | 26 | 77 | 215 | 33 | 13 |
| 10 to 15 | 26 | 212 | 385 | 38 | 16 |
| 15 to 20 | 25 | 355 | 350 | 38 | 15 |
| 20 to 25 | 27 | 1,966 | 276 | 42 | 18 |
| 25 to 30 | 27 | Refused | 618 | 45 | 20 |

Of about 16 stalls over 100 ms, seven match the leader's flusher to the second. In two the generator was itself 179 and 582 ms late. The others, of 111 to 362 ms, were not traced.
The background's profile is flat: a third is the kernel's, and no function has over 7%.

At `6502b0d`, with the headroom and much other work, 11 minutes on those machines had no trim and peaked at 1,070 MiB. The store kept 76 to 80% of its budget. Commits had a p99 of 32 ms,
and reads of 96. Four stalls of 104 to 111 ms in the third and fourth minutes were not traced, and one of 168 ms was the flusher. Memory was still rising slowly, so a later trim is not ruled out.

## 2. The leader took no reads

From the 13th minute the client sent the leader almost none, while both followers were 80% busy and reads waited for seconds. One slow spell had ruled it
out for good. `a4316cb` keeps timing it.

## 3. The kernel's flusher

Once the page cache is full, the leader stalls for 100 to 385 ms about every 140 s. Each time its disk gets 5,000 more writes within a second and its dirty pages halve.
`writeback_start` gives `reason=vmscan`, right after reclaim took some 35 pages that were all dirty. At 16,000 IOPS, those writes take 350 ms.
A follower meets this every 30 s, which commits do not feel.

This is [the wake-up that was left](dirty-pages.md#what-wakes-it), and it is **not fixed**. We did not find whose pages those are. The file system's own blocks and
the padding of mapped logs are the two kinds that nothing marks as in use. Saving a commit on the two followers' disks alone would hide it too.
