# A shard's log in memory, and its tables

## The problem

Commits are the number that matters, and a commit appends to 3.5 shards. A skip list or B-tree insert costs
0.25 to 1.3 µs each time, which is a large part of a commit's CPU, and most entries are flushed without ever being
read from memory. But reads must not pay for that without bound, and the sequencer reads too.

## What was built

**The memtable is the log.** An append copies the entry's bytes into a chunk. Reads build the index that they
need: a hash table for gets, and a sorted list of key numbers for scans. A flush ignores both and sorts once.

Three things went wrong, in this order:

1. The first scan of a hot shard ordered its whole log, and each comparison was two cache misses (number to
   place, place to key). Under light reads that showed as stalls of 20 to 600 ms. I had guessed that it would be
   rare enough not to matter. Now the order keeps four bytes of each key, and a scan orders only 1,024 more keys
   and sifts the rest against its range. A scan that matches more than that still orders everything: the first
   look at a queue with a million unread deletes in one 32 MiB log took 1.6 s on a busy machine.
2. Cached gets took 7 to 11 µs on eight threads, and 61% of that was in the cache's `get`: two visits for each
   of about nine runs, each writing a shared lock and a reference count. Top blocks and small tables' filters
   now hang from the table itself, within an eighth of the budget, and the cache has more shards: 2.8 µs.
3. After `kill -9`, a store with a 56 MiB budget took over 500 MiB. Flushes since the last checkpoint are undone
   by a crash, and checkpoints were 192 MiB of log apart. They now follow the budget.

**Range deletes are a step function** from a key to the moment below which its versions are gone. A plain
delete and `before_seq` differ only in the step's height, and any number combine by taking the higher. Reads
need it as of any recent `seq`. One map with an undo chain goes quadratic when wide expiries alternate with
small deletes, so aligned groups of 16, 256 and 4,096 are kept as unions, and any prefix is a few dozen of them.

**Queues.** The usual cure for a head behind many tombstones is to compact harder, which costs writes and comes
late. Here a scan that walks dead keys leaves a gap in memory, and later puts split it. It needs nothing in the
file format, and works the same for tombstones, range deletes and expiry.

**Blocks** take out only the prefix that all their keys share. Prefixes shared between neighbours would save
more on long keys, but then a search decodes what it passes, and so does every step of a reverse scan, which is
this product's usual one. LZ4 gets most of the rest when the values compress. This was reasoned, not measured.

**Filters** are `Xor8`, not binary fuse: at 4,096 keys a partition, the sizing formulas give 9.9 bits a key against
10.3 or more, and its fields can be checked before use, so that bad bytes cannot cause a panic.

## A race that the first plan had

A merge step reads table T. Meanwhile a range delete drops T whole, and a second merge, now the oldest, forgets
that delete. The first step then installs its copy of T's keys, and they are back. It was found by reading; a step
is now discarded if one of its inputs went away, and the model test makes and applies steps separately.

## Allocators

The engine's live memory fits its budget, and what the allocator keeps may not. Peak resident MiB with a 56 MiB
budget, 25,000 commits and 125,000 reads a second on 48 threads, single runs on a busy machine:

| Allocator | MiB |
|---|---|
| mimalloc | 530 |
| mimalloc, no huge pages | 390 |
| mimalloc, no huge pages, purging at once | 205 |
| glibc | 218 |
| glibc, 8 arenas | 135 |

## What a flush costs

At 200,000 commits/s, flushes and merges took 4.8 µs of each commit's 22. A quarter of that was waiting for the log's own bytes,
which a flush visited four times: for the keys, for their digests, for each tie in the sort, and to copy. It now visits twice,
touching many cache lines before it decodes any, and sorts by 24 bytes of each key.

The gain was smaller than the profile promised: background work went from 14.6% of eight cores to 13.7%, in one run each. What is
left is spread thinly, over the kernel's new pages, key comparisons, filters and hashing. Spending the whole budget also makes flushes fewer.
