# Time windows

## The problem

Messages are written once and expire by age, yet merges wrote each byte 3.9 times, of 7.8 in all. Most of that is the
[merge of all runs](compaction.md), which exists only so that a get needs few filters: with data 200 times the memory there are
5 bits for each key, and a filter takes 10. Sealing runs and dropping them whole is easy. Finding a key among fifty of them is not.

## Finding a key's window

| Way | Verdict |
|---|---|
| A filter for each window | Not built: they do not fit, and a get would fetch half of them |
| The lowest and highest id of each table | Not built: one late edit stretches a table over all of time |
| A *band* above the older runs' highest id, and a filter of only the keys outside it (`table/bands.rs`) | Chosen. Bands are disjoint by construction, and counters, edits and imports cost 10 bits each |
| A map from any key to its window, of about 6 bits a key | Not built. It alone would serve ids that do not rise, and must be made again at each seal |

A shard's share of strays also says which layout suits it, so both stay and nobody chooses. Counters are not flushed to a tree of their
own, since a store cannot know which keys will be overwritten. A *sweep* reads an expired window once and writes what survives.

## Figures

`storage-bench --live 1200MB --memory 6MiB --shards 3 --rate 35000 --warm-up 60s --length 80s write turns`, in tmpfs. Single runs on an
overloaded machine: the counts can be compared, and merges ran late, which inflates the worst space. Reads are of any live key, in blocks
that the store's cache lacked. That bounds the disk reads, which were not counted. `windows.patch` gives the tiers alone.

| Traffic | Layout | Merged | Space | Get | Latest 20 | Earlier 50 | CPU µs a commit, reads included |
|---|---|---|---|---|---|---|---|
| Rising ids | Tiers | 3.97 | 1.21–1.70 | 3.6 | 8.4 | 18.5 | 30.1 |
| | Windows | **1.03** | 1.03–1.10 | 1.4 | 8.9 | 6.7 | 22.5 |
| With edits, deletes, imports and counters | Tiers (an earlier build) | 4.09 | 1.10–1.50 | 3.4 | 9.3 | 17.7 | |
| | Windows | **1.06** | 1.07–1.16 | 3.4 | 10.0 | **27.5** | 26.6 |
| The same, expiring by a pattern | Tiers | 3.54 | 1.11–1.46 | 4.2 | 10.4 | 21.3 | |
| | Windows | **1.43** | 1.19–1.43 | 4.2 | 10.0 | **29.2** | |
| The same by a range, with scattered ids | Falls back to tiers | 3.93 | 1.27–1.88 | 4.0 | 20.9 | 20.8 | 32.2 |
| A counter in each conversation as its id | Falls back to tiers | 3.64 | 1.23–1.64 | 5.0 | 21.4 | 24.2 | |
| | Before any of this | 3.54 | 1.13–1.60 | 3.6 | 18.1 | 20.6 | |

The last two rows follow one policy, but only the first has the new pacing of merges, and its commits were held back eight times as long.
That is the likely cause of their difference, and was not shown. Sweeps wait for a review, every 30 s, which is 38% of the data's life here.

Windows lose in two places. A deep page must read each later window that has an edit or import of its conversation. And a scan of the latest
keys sets up a cursor in each run: its median was 146 µs against 73. `bench`'s `customer`, `edits` and `edits-scattered` were not run. Their
keys have no separator, so all are strays, and they stay with tiers and their cost.

### How many runs to merge at once

| Runs at once, and the most windows | Merged | Latest 20 | With marks | Earlier 50 | With marks |
|---|---|---|---|---|---|
| 7, 16 | 2.0 to 2.2 | 8.3 | 6.6 | 16.4 | 3.7 |
| 16, 40 | 1.5 | 11.4 | 7.8 | 25.6 | 5.0 |
| 20, 48 (chosen) | 1.0 to 1.1 | | 8.9 to 9.9 | | 6.7 to 7.4 |
| 24, 56 | 1.2 | | 9.9 | | 5.0 |

Without marks of prefixes, one merge cost a third more blocks for the usual scan than the tiers' 8.5. Twenty is where it costs about the same.
A shard of over 1,000 flushes merges twice. At 2 TB on 8 GiB such shards have about half of the bytes, so expect 1.5 there (extrapolated).

### Wrong guesses

- Tiers first seemed to need 3 blocks for a scan, and windows 12. The reads ran on an idle store, which had merged its tiers into one run. `turns` reads under load.
- With expiry by pattern, space reached 2.2, and I blamed the pacing of sweeps. A trace showed reviews multiplying: each resumed one left
  a second entry in the queue for ever, and one shard's hundreds kept the others waiting.

## Ids in other spellings

At first an id had to be digits after the last separator. Binary keys, and keys without separators, were all strays.

| Way to find the id | Verdict |
|---|---|
| The last 8 bytes | Not built: they wrap within an hour for decimal ids, and miss ids of 4 or 16 bytes |
| The highest suffix at every offset | Not built: one other kind of key of that length spoils it |
| An option that names the layout | Not built: it is one more thing to get wrong, and each shard may differ |
| Try every place on 96 keys of a flush, in the order of their commits (`table/forms/learn.rs`) | Chosen. Bands, ceilings and marks work as before, on the prefix that it finds |

The benchmark of [the figures above](#figures) with `--keys`, at `c812aa7`, side by side on a busy machine:

| Keys | Merged | Space | Get | Latest 20 | Earlier 50 | CPU µs a commit |
|---|---|---|---|---|---|---|
| `c/0000081/m/000000012340` | 1.19 | 1.02–1.12 | 1.16 | 8.9 | 5.3 | 34.1 |
| Letters and digits alone | 1.23 | 1.01–1.08 | 1.14 | 8.9 | 5.2 | 33.8 |
| Big-endian numbers | 1.18 | 1.01–1.08 | 1.14 | 8.9 | 5.3 | 34.7 |

Two mistakes. Keys that arrive in their own order rise under any form, so a load taught one that hid the right one; a form now needs keys
from several owners in turn. And a search at every fourth run, the first included, took 1.9% of a node's CPU where ids never rise.
It is now every seventh, from the third, and about 4% of the background's.

**A counter in each conversation still gains nothing,** and so neither do `bench`'s `customer` and `edits`. Their counters do rise roughly
together, but only because the generator picks conversations evenly, so a band with slack would fit the benchmark and no real service. A filter of
keys less their last byte was reasoned through. It helps only where a conversation has many keys in a window, and does nothing for a first scan.

## Two probes

`windows-probe.c`, twice, on a busy virtual machine with ext4. Neither was built into the store.

**Merging once for a partition.** Sending a table costs 0.2 ns a byte and receiving it 0.9, before hashing and TLS. The first two rows above
put a merge at no more than 6 ns. With one merge left, a follower would save at most 2 µs a commit and no writes. For that, the leader's traffic grows by
the tables, and copies lose the independence that lets one repair another's bad merge.

**Direct reads.** A cold block of 16 KiB takes 57 to 61 µs of CPU through the page cache. Direct, it takes 47 to 51 alone, 18 in batches of four, and
8.6 in batches of 32. So the gain is in the batch, and it is large. It needs reads that can be suspended, and would give up the page cache, which
holds the filters and indexes that the budget cannot. It is the best next step for cold reads.

That comparison gave only direct reads a batch. With one on both sides, on a quieter day, most of the gain needs no direct I/O:

| CPU µs for a cold block | Alone | 4 at a time | 32 at a time |
|---|---|---|---|
| Buffered, with `fadvise` for the whole batch first | 35 | 19 | 14 |
| Direct | 27 | 11 | 5 |

In the [half-hour run](long-runs.md) a follower made at most 3,400 disk reads a second. Direct batches would save it a tenth of a core at best,
and would send to the disk the 25,000 blocks a second that the page cache served. So they stay unbuilt. In that run all merging took about a fifth
of a core on each node (estimated from the background's CPU against its bytes), which bounds what a follower could save by being sent tables.

## The counts of 2 TB

Windows make more tables than 70,000: about 25 in each of 4,096 shards, and 30,000 more in the large ones (extrapolated). So the benchmark has 135,939
tables of 2.5 KB, on ext4 with a warm cache and 1 ms added to each sync, under 25,000 commits/s, on ten cores. Its commands are in the [development guide](../../docs/internals/development.md).

| | Before (tmpfs, no added delay) | After |
|---|---|---|
| Open after a clean close, and its memory | 0.32 s, 71 MiB | 0.32 s, 68 MiB |
| `kill -9` at full load, to the first saved commit | 0.49 to 1.06 s | 0.62 to **1.06 s**, replaying 200 to 390 MiB |
| An observer's open, and its first read | 1 ms, 0.07 to 0.17 s | 1 ms, 0.11 to 0.13 s |
| Its read after a checkpoint | 0.08 to 0.14 s | 0.02 to 0.04 s |
| A checkpoint, and its pages | 0.35 to 0.41 s, 18.3 MiB | 0.45 to 0.61 s, 4.3 to 12 MiB |
| The start of a rebuild | 0.42 to 0.54 s | 0.56 to 0.70 s, for a description of 18 MiB |
| An incremental backup of some 5 s of commits | 1.3 to 2.8 s | 1.3 to 5.6 s, 58 to 75 MiB |

One restart in five missed 1 s. What grew with the tables, and no longer does:

- Each checkpoint wrote every table's entry, and each observer read them again. Long lists now lie apart, and pages take turns to be written whole.
- Each `append` looked at all of its shard's tables, and an observer's read copied their ids. Runs keep their totals, and compare by pointer.
- A flush held the ledger's lock while it made a set of the shard's tables. It now looks only into the runs that changed.

An open, a backup's description and a rebuild's still take in every table. A cold cache was not timed.

### The restart

The benchmark's writer ran flat out, so its data expired within one life and only the first restart had all the tables. With `--keep` they stay.
Timing each step showed that the tables are 0.2 s of an open, and that the rest follows the load before the crash:

| Step, after 250,000 commits/s | Before | What changed |
|---|---|---|
| Read the manifest; list and check the files | 0.05 to 0.1 s; 0.1 s | Nothing |
| Replay 540 to 930 MiB | 0.4 to 0.6 s | Nothing |
| Cut the logs' padding, and remove tables that no manifest named | 0.2 to 0.4 s | Those tables go later, and their ids are skipped. Leaving the padding to the next checkpoint was tried and taken back: the format says that an open cuts every log to its recorded length |
| List each shard's carried copies | 0.14 to 0.2 s | They stay packed until the log is read |

| With 136,000 tables, five kills each | Replayed, MiB | To the first saved commit |
|---|---|---|
| At 25,000 commits/s, on four cores, before the tables' removal was put off | 204 to 343 | 0.40 to 0.57 s |
| Flat out, on ten, before all this (most tables expired) | 543 to 927 | 0.94 to 1.38 s |
| Flat out, after | 299 to 762 | 0.49 to **1.21 s** |

I blamed the padding for all of the third step, and flat out it was as slow with only that put off. A store that was taking ten times the customer's rate can still
miss 1 s: a restart may have to replay 3.5 times `checkpoint_bytes`, at about 0.65 ms for each MiB.

On the same store with 0.9 GB more in its logs, under 25,000 commits/s: an open after a clean close took 0.26 s and 74 MiB, an observer's first read 0.1 s,
a checkpoint 0.8 to 1.2 s, the start of a rebuild 0.55 to 0.70 s, and an incremental backup of 144 to 482 MiB 1.8 to 3.8 s.

## The largest store

12 GB in 32 shards on 56 MiB, on ext4, since the disk had no more to spare. The page cache was not capped.

| | Bytes made dirty for each committed | Of that, merges | Space | Blocks a get | Peak MiB |
|---|---|---|---|---|---|
| Release 0.1.0, over 30 minutes | 7.7 to 7.9 | 3.9 | 1.15 to 1.38 | 1.5 to 2.0 | 128 to 134 |
| Filling, flat out | 4.46 | 0.93 | 1.02 | | 140 |
| Then 140 s at 25,000 commits/s, with expiry | **5.17** | 1.35 | 1.03 to 1.05 | 1.22 | 155 |

So the target of 5 is missed by a little: the two logs take 2.8, and the largest shards merge twice. The run is an eighth of a turnover, and the device's own count
was of no use on a shared disk. Five restarts after `kill -9` took 0.07 to 0.18 s.

At `6502b0d`, with `--keys binary` and the logs' later savings, filling wrote 4.0 and 180 s of the steady state 3.89. Merges were 0.93 of that, and 329 MiB of them were
still due, which is 0.18 more. Other work overloaded the machine, and reads fell up to 13 s behind.
