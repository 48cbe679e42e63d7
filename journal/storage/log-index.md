# An index that every copy keeps

## The problem

With follower reads, the `customer` load stalled for 0.1 to 0.6 s several times a minute, and that set its p99.
[reads-beside-commits](../reads/reads-beside-commits.md#the-stall-that-is-left) guessed that a hot shard's log was being indexed again.

We profiled all three copies at once, cut the samples into tenths of a second, and laid them beside the waits. The guess was too small.
A copy indexed only the shards that it was asked about, so each follower had half of the logs indexed and the leader had no order at all.
Any hiccup, such as the flush of the busiest shard, made the client move reads to the other follower. That one then had to index *every*
log of the first, up to a million keys at about 1 µs each. It fell behind, so reads moved back and on to the leader. There they
overflowed to 32 blocking threads, which took the cores from commits. The remedy for a slow copy made all three slow, and it got worse as the logs grew.

So any copy must be able to answer any shard at once. That needs an index cheap enough to keep for shards that nobody reads.

## The structure

A replay on one thread appends the `customer` load's keys to 4,096 trees and reads half of the shards, as a follower does. It sweeps
the cache between batches of 50 commits, and after 500,000 commits it starts to read all shards. Times are µs, from two runs side by side
on a busy machine. *Long* keys are about 50 bytes, and share their first 20.

| Index | Keys | Append, a commit | Get | Latest 20 | Slowest batch after the move | MiB |
|---|---|---|---|---|---|---|
| A hash table and a list of 4-byte digests, built by reads (`b4aa685`) | 24 bytes | 0.7, 0.9 | 1.2, 1.9 | 9.7, 14 | 66,000, 103,000 | 338 |
| | Long | 1.1, 1.2 | 2.0, 2.3 | 21, 22 | 113,000, 121,000 | 394 |
| Whole keys in `BTreeMap`, kept by appends | 24 bytes | 3.3, 4.0 | 3.2, 4.1 | 6.1, 7.5 | 2,900, 3,500 | 363 |
| | Long | 3.1, 3.2 | 2.9, 3.0 | 5.8, 6.1 | 2,500, 2,500 | 461 |
| Flat Patricia nodes, kept by appends (`8b28a82`, chosen) | 24 bytes | 1.6, 1.8 | 1.3, 1.7 | 3.8, 4.5 | 1,300, 1,400 | 295 |
| | Long | 2.0, 2.3 | 1.7, 2.2 | 4.5, 5.4 | 1,500, 1,900 | 352 |

The replay and the second row are in [log-index.patch](../patches/log-index.patch). The logs alone take 262 MiB with short keys.

A Patricia slot holds a place and where its key parts from the one before. That is twelve bytes, and a search fetches exactly one key from the
log, which for a get is the entry that it wants. Digests tied on every key of one conversation, and each tie was two misses. Keys are added 32 at a time,
each step for all of them before the next, so that their misses overlap.

The tree did not make gets cheaper, as I had expected it to. A get walks more levels than a hash table has, and mostly pays for a catch-up of two or
three keys as well. So a small table by hash now stands before the tree, and reads leave the last few keys unordered (`6c167d7`).
With that the replay's gets took 0.9 to 1.4 µs, its scans 5.2 to 7.3, and its appends 2.4 to 3.2.

Two designs were only reasoned about. Sorted runs in tiers make a scan search each of them. Smaller logs for hot shards would not have
helped, since the work was the sum of all the logs.

## Who indexes

Appends do, once a shard has 32 operations waiting, and a read does the rest. That costs every copy about 2 µs a commit here and a tenth
more memory in its logs. A load that only writes should not pay that, so appends index only if some shard of the store was read lately: within the
time that the logs take to grow by the whole budget. The first read of a long-unread store therefore still meets unindexed logs, once.

The bar was 64 at first, as in all the figures here. A copy that took over reads then had a whole group to put in order in most of its
thousands of shards, which is probably what one run's read stall of 49 ms was. At 32, the replay's slowest batch after the move took 0.5 ms in place of 1.2,
and about 0.6 µs a commit moved from reads to appends.

Other moments leave a long log without an index:

- **A flush.** The busiest shard gains some 20,000 entries during its flush, and the next read indexed them: 30 ms on separate machines.
  The flush now indexes them on its own thread, in paced slices, before the new log takes the old one's place.
- **A restart.** Reads still load and index the logs. [warm-logs.patch](../patches/warm-logs.patch) does that in the background from the first commit on.
  On two pinned cores, the worst second's read p99 after a follower's restart was 21, 31 and 83 ms without it, and 17 to 19 with it. Separate machines
  showed 44 against 40. It was left out: the gain is small, and with it `a_full_store_digs_itself_out_by_retention_when_only_puts_come` fails. There it
  loads nothing, and only shifts the order of jobs. The full disk is then freed after 10 to 13 s, where the test allows 10. That delay was not traced.
- **A rollback** drops the index of each shard that it touches, and reads and appends rebuild it in slices.

## The result

The `customer` load at 25,000 commits/s for 60 s from a new store, on three separate machines of four cores, 2 ms apart. The builds ran in turn under
one client. The new one has that day's other changes too, and the patch for restarts, which a new store does not use. Waits are in ms.

| Build | Commit p99 | p99.9 | Worst second's p99 | Read p99 | Worst second's |
|---|---|---|---|---|---|
| `b4aa685` | 36, 20 | 228, 182 | 255, 215 | 457, 188 | 647, 375 |
| New | 16, 14, 14 | 22, 22, 20 | 26, 25, 25 | 24, 20, 21 | 44, 41, 41 |

The median second's commit p99 was 12 to 14 ms, and its read p99 about 20, so what is left to gain there is not in stalls. With this change alone, on two
pinned cores of a busy machine, the read p99 of 45 s fell from 139 to 8 ms and the commit p99 from 22 to 12, in one run each. On tmpfs, away from that
machine's busy disk, two runs of 60 s had commit p99s of 7.5 and 6.9 ms, and read p99s of 8.1 and 6.4.

## What is left, and wrong guesses

- **Reads that wait 40 to 55 ms for a fifth of a second,** a few times a minute on separate machines, while all cores have time to spare.
  The length suggested BBR, which was those machines' default and shrinks its window for 200 ms every 10 s. Our sockets on Reno showed the same spells,
  and Reno, CUBIC and BBR had the same medians. Their traffic also crosses a tunnel that we did not change. The cause was not found.
- **One stall of 40 ms for commits and reads,** about 13 s after a follower restarted, in two pinned runs of six. It was not traced.
- **Fresh pages.** Those machines give free memory back to their host, so a page's first touch is dear. That was 5 to 25% of the
  commit threads' time, most of it in the shard logs' page cache.
- **Windows' `mmap` and `munmap`** wait for each other and for the copies. That was 0.4% of the time with cores to spare, and 14% while another process took one of four.
- **A new store's first second** has a commit p99 of 19 to 33 ms on separate machines, against 12 to 22 later. Making a log costs 17 to 30 µs and its first write
  6 to 9 more, and one directory's lock serialises the making. Unnamed files made ahead (`O_TMPFILE`) would keep the promise that an unwritten shard has no file,
  but naming one still costs 14 to 27 µs, so that was not built. Naming them after the record would break the order of shards before record.
