# Making reads cheap

## The problem

Beside RocksDB, gets were slower (0.82× cached, 0.75× cold) and so were cold scans (0.80×). Worse, a node of four
cores could not carry the customer load once its data outgrew memory. With 3 GB on a 2 GiB cap it spent 44 µs of
CPU a read, and saved about 13,000 commits a second of the 25,000 offered. None of this had been profiled.

Figures are from AMD EPYC virtual machines on shared hosts, with 1 ms added to each fsync. They are single runs
unless they say otherwise. [The performance page](../figures/figures-0.1.0.md) has the final ones.

## Beside RocksDB

Thousands of reads a second on eight threads, of a million compacted commits:

| After | Get, cached | Get, cold | Latest 50, cached | Latest 50, cold |
|---|---|---|---|---|
| The start | 1,600 | 49 | 411 | 13.0 |
| No counter shared by all cores; neighbours in one request; the product's build profile | 1,980 | 69 | 466 | 23.4 |
| A search touches 15 entries at a time; index blocks stay with their table | 2,030 | 60 | 420 | 22.3 |
| A cached block is tried before the oldest run's filter; scans touch ahead (four runs) | 2,330–3,170 | 59–73 | 435–507 | 19.8–29.7 |
| RocksDB (five runs) | 1,870–2,280 | 54–78 | 216–271 | 12.2–16.3 |

- **A cached get is a chain of cache misses,** and little else. I expected most from overlapping those of the
  search in a block, and that step is lost in the noise. Leaving a lookup out did more.
- **Every read wrote three words that all cores share:** a count of work in progress, the store's reference count,
  and the lock on the head. The count only made a close wait. A read now checks afterwards that no close overtook
  it, and the head is behind a sequence lock.
- **A table's first read was three requests in a row:** top, index and data. RocksDB loads indexes and filters when
  it opens, which two terabytes would not allow. Now a table of up to 128 KiB comes whole, a larger one's top comes
  with the index before it, and a scan asks for the blocks that its limit is likely to need. The extra bytes wait
  in the page cache, so no second cache was needed.
- **Cold gets are still behind:** 0.76×, 1.13× and 0.79× in the last three rounds. Both make about one request for
  each, 0.9 of 13 KB here and 1.0 of 8 KB for RocksDB, and wait for the disk most of the time. What is left is
  probably the oldest run's 16 KiB blocks, which keep the indexes of a large store small. Smaller ones were not
  tried. Reading more at a time might win this benchmark, whose data is small, but not on a real node.

One cold pass lasts 0.3 s and swung by a third, so the comparison now takes the median of fifteen. Rounds still differ by
a quarter, so most of that swing is the host's.

## The customer load on one node

**Scans read a block of every run,** only to learn that the older runs had nothing newer. Two designs remembered
that from one scan to the next. Mine (`8997f65`) kept, for each range, the tables that were not reached and where
their keys lay. It needed no reasoning about time, since tables never change. But it took 400 bytes, and was lost at
each merge. With 193,000 conversations on a 33 MB cache it pushed the filters out: 1.87 block reads a read, against
1.5 before. The other (`316ba19`) keeps the age of the answer in 56 bytes, and gave 1.05. It replaced mine.

**A block in the page cache cost a change of thread,** and a commit that read a counter from one was parked with its
whole stream. Such blocks are now read in place, with `RWF_NOWAIT` and `RESOLVE_CACHED`. A miss still starts its
request from the network thread, which took 27 µs here. The simulated disk has nothing resident, so simulations
still take the slow path every time.

**Range deletes took a quarter of a get,** though three conversations in four have none. A hash set of the prefixes
that the ranges' ends share now rules most keys out with one look.

**Threads.** One stream, 75,000 reads and 15,000 commits a second, 40 s on four cores. Waits are each second's p99, at
the median, in ms. The losers are in [read-threads.patch](../patches/read-threads.patch).

| A long batch is answered | Commits | Reads | CPU µs a commit |
|---|---|---|---|
| In shares on the two network threads (chosen) | 9.5 | 4.6 | 161 |
| In shares on four threads of its own | 14.0 | 11.3 | 184 |
| In shares on four network threads | 15.0 | 9.7 | 185 |
| By one task | falls behind | falls behind | |

Sharing had been suspected of slowing commits. With two streams and 25,000 commits a second, three alternating runs
of 60 s gave a commit p99 of 22 to 26 ms with it and 20 to 29 without, and a read p99 of 45 to 233 against 96 to
868. So it stays. A share gives up its thread every 32 queries.

Huge pages for both allocators made it worse: 184 µs a commit against 150, and a read p99 of 1.6 s against 18 ms.

**Cold reads no longer stop their stream.** The 33rd used to. And any of 128 could build an answer of 32 MiB before it
asked for room. A cold read now gives up at 256 KiB, and one of four threads reads it again.

## Three copies

Three machines of four cores at 16,000 IOPS, with the node, its observer and their page cache capped at 3 GiB.
The leader cannot answer 125,000 reads a second alone, so the followers help.

| Reads go to | Result |
|---|---|
| Each replica in turn | Fell behind after 110 s, at the pace of the replica that also ran the backup |
| The shard's own replica, unless it has a backlog | Held for 330 s, but the slow replica kept nearly a quarter of the reads |
| The same, unless it is also slow to answer | Chosen |

By shard, each replica indexes and caches a third of the data. The second run also had a newer commit path, and
started each barrier while it answered the batch before, so the gain is not all the routing's.

**The scrub made 3,400 requests a second** for 16 MiB. Naming the exact bytes of each read had turned the kernel's
read-ahead off for it too. It now hashes a table first, in large reads, and checks the blocks afterwards.

### Stalls that began when memory was full

After a few minutes, commits stalled for 200 to 600 ms every few seconds, and leaders handed over to peers that were
no better. I guessed at the allocator's locks, and then at checkpoints. A trace of sleeping threads showed that all
disk calls stalled together, and one of the block layer showed why: `writeback_start` with the reason `vmscan`.

A shard's log stays dirty until the next checkpoint, up to 15 s. In a full page cache, a page reaches the end of the
inactive list sooner than that. Reclaim then has the kernel write *every* dirty file: 4,096 logs and their inodes,
which is 300 ms of this disk, ahead of the commit log's sync.

On a lone node, two kernel settings turn that into a trickle. With a 2 GiB cap, 20,000 commits and 40,000 reads a
second for 70 s, in alternating runs:

| `vm.dirty_expire_centisecs`, `vm.dirty_writeback_centisecs` | Commit p99, ms | Longest, ms |
|---|---|---|
| 60000, 500, as these machines came | 285, 299 | 440, 442 |
| 300, 10 | 11.2, 11.4 | 47, 28 |

The kernel's own defaults, 3000 and 500, were not tried. On three copies the settings were not enough, as
the next section shows.

### Thirty minutes

The same machines with a cap of 4 GiB, a scrub, and backups back to back from one replica to S3 on another machine.
The generator had a machine of its own, about 3 ms away. The tables grew to 13.9 GB. The rate held, and the waits did
not. The two settings were changed in the 21st minute, as soon as the lone node had shown their effect.

| Minutes | Commit p99 of the median second, ms | The same for reads | Seconds with a commit over 200 ms |
|---|---|---|---|
| 0 to 5 | 30 | 45 | 0 |
| 5 to 10 | 39 | 112 | 64 |
| 10 to 15 | 44 | 181 | 85 |
| 15 to 20 | 118 | 383 | 122 |
| 20 to 25 | 55 | 168 | 49 |
| 25 to 30 | 76 | 412 | 86 |

With the settings, a trace of 25 s still had two flushes by reclaim, and every 3 s a burst of 1,500 to 3,300 writes of
metadata, probably the inode tables of this ext4, which has no journal. Neither CPU (280 to 300% of 400) nor the disk's
mean load (4,500 reads and 4,800 writes a second) was at its limit.

The first five minutes miss too, with nothing read from disk. There the limits seem to be the machines': round trips
of 3 ms, and hosts that at times withheld a whole core from one replica.

The leader changed four times, each by its own choice. In a rehearsal, commits were slow for tens of seconds after a
change, probably because a new leader has indexed and cached the counters of only a third of the shards.

[dirty-pages.md](../storage/dirty-pages.md) has what ended most of these stalls, with no kernel setting.
