# Counters, appends and conditions in the order stage

## The problem

`crowd` has bursts of 200,000 commits/s, and its p99 was over 100 ms. We timed each stage of each batch on a lone node of four cores.
Order took 9 µs a commit, where a plain commit takes 1, and it is serial: batches grew to 4,000 commits and 50 ms. By the profile:

| Work in the order stage | Share |
|---|---|
| Looking the counter up in its tree, and indexing the log before it | 45% |
| The rest of resolving: maps for the commit's own writes, formatting, freeing its operations | 20% |
| Putting the shard's entries into its tree, so that the read sees them | 14% |
| Encoding | 13% |

[commit-path.md](commit-path.md) had judged that neither early encoding nor a cache of counters would save much. That is true of each
alone. With both, a commit that hits the cache touches no tree at all.

## Options

| Option | Why not, or why |
|---|---|
| Read at admission, and validate when ordering | The same work, on the threads that drive Raft. A hot counter always fails the validation. Not built |
| A parallel stage of reads before ordering | The same work again, and a burst on four cores has no core to spare. Not built |
| Encode at admission, with holes | Chosen. Every commit now takes one way in, and resolving copies one buffer to another |
| A cache that all ordered writes pass through | Chosen. It also outlives a flush, after which a counter's read could wait for the disk |

A range delete must find the cached keys that it covers. Dropping the shard's keys would empty the hot shards many times a second, so the
keys are also kept in order. That index costs nothing on a hit. Eviction goes round it, which keeps a simulation repeatable.

## Figures

The library's peak on ten cores and a memory file system, in runs of 5 s. "Before" is `b4aa685`. The trees' index changed between the two as well.

| Commits/s | Before | Every miss cached (`aae8ed7`) |
|---|---|---|
| `customer`, two runs | 99,000 to 103,000 | 357,000 to 379,000 |
| `crowd` | 119,000 | 356,000 |
| `customer` with 3,000,000 conversations, where nearly every read misses | 102,000 | 70,000 |
| `conditions`, which reads each key twice and never again | 87,000 | 59,000 |

We had timed only the first row, and the last two were a surprise: an insertion and an eviction cost half as much as the read. A full cache
now takes one key in eight, and the reads that miss are prefetched. Side by side on cores that were also compiling, the third row was then
102,000 against 111,000, and the fourth 57,000 against 70,000. **So keys that are never read again are still ordered more slowly than before.**
A miss still brings its whole shard up to date, though only a write of the same key matters.

Our first cache gained a seventh of the stage and no more. A hit is two dependent misses of the processor's cache, so both are now
prefetched for 32 commits at a time.

**`crowd` still misses its 20 ms.** On a lone node of four cores the stages now keep up with a burst, in batches of about 1,000 commits
and 5 ms. But commits, their reads and the network then fill all four cores. Once the counters had all been seen, single seconds had a
p99 of 16 to 50 ms, against 72 to 95 before. On separate machines the generator was 40 ms late, so those runs show nothing.
