# Reads that suspend

## The problem

On the [forged store](../testing/forged-store.md) of 2 TB a cold get cost 270 µs and a scan of the latest 20 cost 700, where a batched direct read costs 4 to 8. A miss was tried on a read
thread, became a task, woke a blocking thread, repeated its whole lookup, waited for one buffered read at a time, and sent a message of its own.

Unless they say otherwise, figures are single runs on four pinned cores of a busy machine, at 25,000 commits/s, with the store's image in memory. **The store is forged.** The loop
device's CPU is not counted, and its latency is no real disk's. A read's cost is the node's CPU beyond commits alone, at 12,500 reads/s (`--cold`).

## How to suspend

| Option | Verdict |
|---|---|
| `async fn` from the tree's root to the block | Every cursor, merge and flush shares that code, and sources are `dyn`. It would have changed some thirty signatures while the tables' layout was being rewritten. Not built |
| Give up at a miss, fetch, and start again | A scan of three blocks is walked four times, and a block can be evicted between tries. Not built |
| A small stack for each read (`corosensei`) | Chosen. No lookup changed. The price is a rule that no type enforces: hold no lock across a fetch |

A stack is taken and given back for each query. On warm reads the whole rewrite was no gain, and perhaps a loss: a follower's read thread took 8.4 and 9.6 µs a commit before, and 9.1 and 10.1 after.

A ring judges nothing. After a short read, an error or a bad checksum the read runs again on a blocking thread, which already knew how to tell damage from a passing fault.

The read threads left tokio. Through `epoll` a thread wakes at a batch's first completion. Its own loop waits for them all, for 300 µs at most, and then sends one message a stream for warm
and cold answers together. That timeout also lets it do without an eventfd: it looks at its inbox in between.

## What each part gave

| Build | Cold get: µs, disk reads | Cold scan | Cores reading, at 62,500/s |
|---|---|---|---|
| The release, measured earlier, on a real disk | 270, 1.6 | 700, 3.8 | It answered 32,000 |
| Rings, on the old layout | 103, 2.0 | 165, 3.4, saturated | 1.6 |
| And the [directory](../storage/directory.md) | 60–63, 1.1–1.2 | 120–122, 3.2 | 0.95 |
| The same, io_uring refused | 80, 1.2 | 150, 3.1 | 1.2 |
| The same with io_uring, caching a data block only at its second use | 63, 1.2 | 120, 3.1 | 0.96 |
| Later, with larger windows and merges running (two runs) | 49, 54 | 117, 122 | 0.96, 1.03 |
| The same, through the page cache | 65 | 144, saturated | 1.17 |

In the last two rows the merges slowed down between phases, which flatters the subtraction: by thread, a get still took about 44 µs reading and 16 on the network. Two more runs were upset by the machine's load
and fell behind; they showed 23 and 26. So **the aim of 50 µs for a get is not shown,** and that of 150 for a scan is.

**62,500 reads/s are all answered, and do not hold.** Commit p99 was 14 to 25 ms, where commits alone had 11 to 21 on that machine, and read p99 12 to 301, mostly under 30. The node used about 2.3 of its four cores.
It answered 125,000/s on 2.9, at p99s of 22 and 57. No phase lasted over 15 s, and no quiet machine could mount XFS.

- **The disk is now the small part.** On the old layout `io_uring_enter` took about 4 µs a request, and opening and closing the file 3. The limit of 20,000 descriptors leaves 2,171 for 204,000 tables, so
  nearly every cold read opens one. Tables now get whatever the logs cannot use, so under a limit of 524,288 all would stay open. That was not run.
- **Caching at the second use** ([second-use.patch](../patches/second-use.patch)) should have saved a copy into cold memory and an eviction. It saved nothing that showed, in CPU or disk reads, and was dropped. The runs were too
  short to show whether it would protect indexes over hours.
- **A lone cold get was looked up twice,** first by the network thread. That took a quarter of a core. A stream that misses there now skips its next 32 tries.
- **Waiting for the timer's tick at a lower rate if reads are cold** (each counted as four) was meant to cut the network's part. It added 0.8 ms to the median, saved nothing that showed, and was taken out.
- **Direct reads only pay when the page cache is of no use.** A small store's tables are all there from their flush. So they begin at eight times the memory left for it. That multiple is a guess.

## Warm reads

| Change | A follower's read thread, µs a commit |
|---|---|
| A recent value goes from the log into the reply, with no stack, view or allocation | 7.4, 7.5, 7.4, 7.9 to 6.6, 6.4, 6.8, 6.7 (`customer`, two cores, alternating, one binary) |
| Varints written by hand | Not timed. prost's had been 3.5% of the thread |

**In all, warm reads cost what they did.** In two alternating pairs of 30 s, the followers' read threads took 8.6 to 10.0 µs a commit at `b93dcec`, and 9.0 to 9.6 with all this and that day's
other changes. The aim was half. What is left is cache misses with no single cause: putting the log's keys in order a fifth, and after flushes a filter, an index and a block for each get.
Scans are still built as `Bytes`; their counts and copies are about a tenth.

A query that may ask for over 256 entries waits behind the others, and gets a quarter of a busy thread. `history`, whose pages have 50, does not exercise that.

A client now sends a hot shard's reads to both followers while one has over 53% of all. Its cold shards stay where they are cached.

## Too many reads

A node could refuse reads once its inbox is long. But a refusal is decoded and encoded on the network thread, which commits need, and a caller that retries at once would make that worse. A stream that is
not read costs nothing. So the node pushes back, with three shares of queries a stream on four cores, taken in turn, and the [client](../network/overload.md) refuses before it sends.

One node on four cores took 25,000 commits/s of the standard load from one process, and as many scans as it could answer from another, for 8 s:

| Scans answered a second | Commit p99 alone, and beside them | The first caller's read p99 beside them |
|---|---|---|
| 239,000 | 6.2, 9.0 | 15 |
| 288,000 | 6.2, 7.9 | 12 |
| 244,000 of 500,000 | 8.8, 10.9 | 29 |
| 381,000 of 500,000 | 6.0, 7.1 | 11 |

That build also has [short slices](../commits/waits.md) for the commit path's threads, which were not timed apart here. A client refuses only once its backlog has grown for two seconds, and these floods
reached their generator's limit first, and waited for seconds. So reads are held back, but **not refused early.**

## End to end

| Load | Result |
|---|---|
| `history`, three copies of two cores on a quiet machine, three runs of 30 s | Commit p99 10.8, 14.8 and 34.3 ms; read p99 12.2, 7.4 and 9.0. Reads hold, and commits do not |
| `customer` at 60,000/s, three copies of four cores on the busy one, 45 s | All answered, at p99s of 17 and 18, with the generator 2.6 ms late. A follower's reads took one core |

Both builds have that day's changes to commits too.
