# Keeping each conversation's latest page

## The problem

Chat traffic that the project had not seen got a read p99 of 75 ms and more. `bench` had no such mix, so `archive` and `medley` came first ([load-generator](../testing/load-generator.md) has how answers are checked).
`archive` showed the same. We expected its long scans and its stretches of deleted keys to hold up the small reads, or a large answer to stall its stream. **Both guesses were wrong.**

These are a follower's own timestamps, weighted by queries, on a quiet machine in the production setting. One run of 42 s each, at `73c9bc73`. Waits are p50 / p99 in ms.

| Load | Barrier | Wait for a read thread | One long scan | Stream held up | Read threads, µs a commit |
|---|---|---|---|---|---|
| `archive`, 25,000/s, 2 cores, 1 GiB | 2.4 / 23 | **2.4 / 106** | 0.3 / 4.2 | Never | 18 |
| `customer` in groups, 40,000/s, 2 cores | 1.7 / 9.8 | **0.9 / 42** | | Never | 15 |
| The same, 75,000/s, 4 cores | 4.0 / 30 | **2.0 / 89** | | Never | 18 |
| `crowd`, 25,000/s, 4 cores, 1 GiB | **0.8 / 17** | 0.1 / 13 | | Never | 9.5 |
| `rush` in groups, the same, 4 GiB | **1.1 / 35** | 0.2 / 17 | | Never | 9.2 |

So reads wait in a plain queue. On two cores the one read thread needs half a core, and gets less at the top of each swing and during flushes. Past 50 ms, clients then took reads to the leader, whose logs had no index, which slowed commits and so the barriers.
In bursts, reads mostly wait for the commits before them. The cures are cheaper reads, [threads for callers](callers-threads.md), and leaving the leader alone.

Of those 15 µs, scans took 4.3 and their encoding about 1.3, decoding and placing 2.4, and gets 1.8. Another 3.7 went to putting the log's keys in order, which gets did as they indexed it.

## Options

Nearly every scan of a conversation follows a write to it, so a cache that drops a page at each write would hardly hit.

| Option | For | Against |
|---|---|---|
| Excerpts alone, as before | Nothing has to follow writes | Each scan still searches the log's order, walks newer runs and builds its entries |
| Each append updates the page, as the [study's prototype](../patches/cpu-study.patch) did | Scans fell from 7.1 to 1.9 µs a commit | 1.8 µs on the commit path. A page holds unsaved writes, so a busy room's is nearly always too new to read. A commit can wait for a reader's lock. It had its own rules for deletes |
| **Reads have the pages follow the log, as far as their own `seq`** | Commits do nothing, and a leader pays nothing. No page shows what is unsaved. Each operation is still looked at once | A flush must do the following before the log goes. The log's bytes are cold by then |

A page is kept in a layout of its own, and not as protobuf. Writing the reply from it adds three small fields for each entry, beside a copy that misses the cache anyway. In return the tree knows nothing of the wire,
a group's prefix is stored once and cut off for free, and the library, observers and queries of several reads use the same pages. So the store's simulations cover them.

**No rule for deletes is repeated.** A put or a delete of one key replaces that key. A range delete that starts within the prefix is judged by the same `Ranges` that scans use.
Anything else that may touch a page drops it: an expiry, a wider range, a put with a version, a rollback, or a flush that the pages did not follow. Where a page's bytes would end a scan, the scan itself decides.

A page that has all of its prefix also answers forward scans, so a queue's head is found without walking its deleted keys.

Pages take up to a quarter of the budget, out of the block cache, and less while the logs are large. A clock hand goes over the shards. A page with 64 writes and no read is dropped.

## Tests

`kept_pages_answer_as_scans_do` compares them with plain scans through every kind of operation, flushes, merges, rollbacks and eviction. 600 seeds passed.
Its first version failed, through a fault of its own: it put keys at versions that an earlier range delete covered, which `PutAt` forbids.
A second reader found what it had missed, before the change landed: a page's buffer could have room for a value of 66,000 bytes, whose length does not fit its field. That now has a test of its own.

## What each change gains

One node on two cores of a very busy machine took 15,000 commits/s on 4,096 plain conversations, and all five reads a commit. The figures are µs a commit on its callers' and read threads together, which includes decoding the commits. Two runs of 20 s each, in turn.
No answer was wrong. The generator was late in all of them, so their waits say nothing.

| | `customer` | `history` |
|---|---|---|
| No pages, and every read on a read thread | 52.2, 51.0 | 52.8, 54.4 |
| Pages | 43.1, 38.9 | 47.0, 45.8 |
| Pages, and reads that are at hand [answered where they arrive](callers-threads.md) | 40.4, 40.3 | 46.5, 41.5 |

So pages save 7 to 12 µs there, and took 60 MiB. Answering in place saves little CPU, but leaves the read thread a third of its work.

Among three copies, with 1,000 groups, one follower had a change and the other not, in one run each at 14,000 or 15,000/s. Pages took a read thread from 18.9 to 16.7 µs a commit, and with the quick path for groups' gets from 21.1 to 17.6. That path was not timed alone.
**On a budget of 256 MiB, in an overloaded run of `history`, pages gained nothing,** 23.4 against 23.8. That node then had 317 MiB, and the one without pages 283. An overloaded lone node on that budget had 329 and 320. All are within the promise of 384.

## What is left

On a follower with groups, the read thread's 18 µs were then: putting the log's keys in order 4.0, decoding and placing 4.3, pages 3.1, gets 1.8, the first cache misses 1.7, and scans and gets that missed 1.1.
Gets that look in pages, a parser for plain queries, and a memory of groups' positions were not built. Each would save a few percent of a follower.
