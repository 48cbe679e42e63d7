# Warm reads after the first flushes

## The problem

Under the customer load a follower's reads got dearer once its logs were flushed, and dearer again once its cache was full. The aim was half their cost. **That was missed.**

Figures are from a busy machine, with three pinned copies on tmpfs. A *point* is 1% of a follower's samples, or about 0.45 µs a commit, some 45 s into `customer` at 42,000 commits/s.
Where it can, a comparison is between the two followers of one run. Each is one run.

Reads and the index took 46 points: scans 16, gets from tables 9.5, gets from the log 5, putting keys in order 7, and decoding, prefetching and encoding 5.

## What was kept

| Change | Why | Gain by itself |
|---|---|---|
| The log's table of hashes has every key (`tree/latest.rs`) | It could find a key, but not show that one was absent. So a get of an older key searched the order, twice | Gets from 16.4 points to 12.4, between runs. Filling it takes 0.8, and about 6 bytes more a key |
| A flush leaves a Bloom filter in its run (`table/sieve.rs`) | The way to a table's own filter touches a dozen pages, for each of six runs | Gets from tables from 6.8 points to 5.5. Scans open 15% fewer runs, which did not show in their CPU |
| 30% of the cache is for what has been used once, where 3% was | A block or an excerpt was evicted within a second, and a conversation is read every two | 15% fewer block reads, between lone nodes side by side. Both refused some reads, on a very busy host |
| A read stops at a trim that takes in its conversation's earlier ones | `history` laid up to 16 over each page | Not timed. They had been 2.9 points of `history` |
| A node's search compares whole partings | Half of the order's cost was this loop, and not misses | 118–156 ns to 78–102 for 48 slots, in a loop of its own |

The sieve is the nearest thing here to one index of recent keys that outlives flushes. It only says no, and belongs to a table that never changes, so deletes and rollbacks need not know of it.

## What was not

| Option | Result |
|---|---|
| Huge pages for the C library's heap, by its tunable | 2 µs a commit of 37. But a commit then waits while a page is cleared, and trims no longer hold |
| Collapse both heaps once they are resident, on a thread of their own ([huge-pages.patch](../patches/huge-pages.patch)) | 40.2 µs against 40.2. Each collapse took 0.9 ms, and up to 6. So the row above was probably fewer page faults, or noise |
| An excerpt for every scan that opens a run | More block reads, and a tenth more CPU |
| Fill the cache from the flush | Not built. A follower reads half of the shards, and a tenth of its reads fetch a block |
| Encode a page straight from the log and an excerpt | Not built. Only a third of the scans open no run, and it would be a second copy of the rules for deletes, floors and gaps. Estimate: 2 points |
| Chain a conversation's keys by hash, and keep no order | Not built. Estimate: 5 points. A long conversation would still need the order, at once, which is [the stall that we had](../storage/log-index.md) |

What is left of a scan is flat: a third opens one run, a fifth searches the log, and the rest is about 250 ns for each entry.

## A fault that this brought out

The new table's size moved one test's flushes, and its shard then learned its forms after its first merge. The first run with new forms has no band to lie above, so all its keys are strays,
and so are those of whatever it is merged into. The shard kept its tiers for as long as a small run with the old forms lay under that one.

Leaving that run out of the judgement gave windows, and 5.9 blocks a scan where tiers had 2.2: nothing bounds the old run's ids, so every run above it is opened. Now a merge takes such runs along, once that at most doubles it.
