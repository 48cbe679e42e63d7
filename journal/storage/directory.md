# A directory of conversations in each table

## The problem

On a [forged store of 2 TB](../testing/forged-store.md) a cold get took 1.6 disk reads and a scan of the latest 20 took 3.8. With ids that count in each conversation they took 3.3 and 11,
and each byte was merged four times. A get visited all 34 runs, since one counter made a table's filter apply to messages too. The indexes took about 30 bytes for each
block, or 3.7 GB, and did not fit in memory.

The budget is about 180 bytes of cache for each conversation, which has 300 messages in some 15 windows.

## Options

All but the last were only reasoned through.

| Option | Verdict |
|---|---|
| One map in each shard, from a conversation to its blocks | On disk it costs a read, and each flush rewrites it. In memory it must be built from every run, and has no way to shrink when conversations outnumber the budget |
| Each owner's lowest and highest id in each table | Exact, and about 10 bytes for each of 500 million pairs of owner and window: 5 GB |
| A filter of keys less their last digit | The ten ids that two windows share cost a third more reads, and it does nothing for scans |
| Three bytes for each owner in each table, in a map that stores no keys (`table/directory.rs`) | Chosen |

An entry has a fingerprint, the low bits and rough length of one *stretch* of counted ids, and two flags. A wrong entry costs a read and never an answer, with one exception: the flag
that the owner's keys *follow* all older runs'. So a scan believes that only once it has seen a key of the owner in that table, which makes the entry exact.

A merge sets the flag by looking the owner up in the older runs, which reads the window before its own. A list of each owner's highest id on disk would be cheaper, but it is one more format,
would hold deleted keys, and older tables have none. A flush never looks: that would be a disk read for every few keys.

Bands stay, since for rising ids they cost nothing at all. Marks went, and so did the filter of keys that lie in a band. Each run now sums up its tables' bands, so a get of a rising id touches one table.
Learned forms stay too: the aim was one simple rule, but no rule finds where a binary key's id starts. So **counted ids gain only in decimal after a separator**, and `bench --workload customer`, whose keys are hex with none, gains nothing.

## Figures

[directory-probe.rs](../probes/directory-probe.rs) has the engine grow one shard to 450 MB, as the forgery does, and reads 128 copies of 16 moments on their share of 8 GiB. Files are in tmpfs, so a block
costs a copy and no disk. *Blocks* are misses of the store's cache. The machine was busy: counts repeat, and µs vary by a third. The moments catch merges at other phases in each run, which moves a scan by 0.3 blocks.

Before and after, side by side, three runs each, with flushes of 1.5 MB and one run for keys spelled as groups store them:

| Ids | | Get: blocks | µs | Latest 20: blocks | µs | Counter: blocks | µs | Merged | Flushes and merges, µs a message |
|---|---|---|---|---|---|---|---|---|---|
| Rising | Before | 1.30 | 32–34 | 4.2–4.5 | 113–123 | 0.19 | 19–21 | 0.94 | 3.0, 4.4, 4.4 |
| | After | 1.00 | 16–17 | 3.2–3.7 | 63–68 | 0.14 | 7 | 1.26 | 3.1, 3.3, 3.9 |
| Counted | Before | 1.67 | 23 | 7.4–8.5 | 83–97 | 0.18 | 7 | 3.8 | 5.8, 7.8, 8.8 |
| | After | 1.03 | 21–24 | 3.3–3.8 | 62–70 | 0.15 | 8 | 1.2 | 3.8, 4.9, 5.6 |
| Rising, in groups | Before | 2.05 | 52 | 4.5 | 138 | 1.06 | 30 | 0.94 | 4.6 |
| | After | 1.03 | 17 | 3.5 | 79 | 0.19 | 10 | 1.24 | 4.4 |
| Counted, in groups | Before | 2.18 | 26 | 9.6 | 110 | 1.14 | 14 | 4.3 | 10.1 |
| | After | 1.34 | 26 | 3.2 | 63 | 0.19 | 10 | 1.24 | 6.4 |

In the last row the indexes and directories outgrow the half of the budget that these runs left the cache. With three quarters, as the cap on logs now leaves, a get takes 1.01 to 1.06.

Each step by itself, one run each:

| Step | Gain |
|---|---|
| The directory, runs' sums, indexes in the top block, and blocks that end between owners. These were built as one | Rising: a get from 1.30 blocks and 32 µs to 1.00 and 14, a scan from 4.4 and 90 to 3.5 and 59. Counted: from 1.65 and 7.1 blocks to 1.16 and 3.9 |
| Packed indexes (`table/index.rs`) | Top blocks are 190 KB a shard, or 0.8 GB in all, and 650 KB in groups. There a get of a counted id went from 1.27 blocks to 1.01 |
| Copies of scattered counters (`table/counters.rs`) | In groups of eight conversations, a counter from 1.09 blocks to 0.25, for 1% more space. Nothing where counters have a prefix of their own |
| Windows of 1/24 of a shard | See below |

A tree of their own for counters would double the sources of every scan and merge. The copies change neither.

Writing got little cheaper for rising ids. The profile is flat: LZ4 8%, comparing keys 7%, the writer's loop 6%, copies 5%, BLAKE3 5%, and sorting and reading the log 16%. The second merge below takes back what
the missing filters saved.

### On the forged store

`large --cold --recent 0 --no-expiry` on four pinned cores of the same busy machine, with reads on [rings](../reads/rings.md). Each phase lasts 20 s, after 0.5 to 1.4 million cold reads. The stores were forged before indexes were packed.
An eighth of the gets are of counters, which are mostly cached. No answer was wrong. **The store is forged, so this says nothing of a real disk.**

| Ids, and cold reads offered | A get: disk reads | µs | The latest 20: disk reads | µs |
|---|---|---|---|---|
| Rising, 12,500/s | 0.87 | 53 | 3.1, with a third refused | 158, with merges |
| Rising, 6,000/s | 0.88 | 73 | 3.0 | 141 |
| Counted, 12,500/s | 0.92 | 69 | 3.1, with a tenth refused | 107 |

So a get misses its 50 µs, of which the tables take 14 to 24. No phase held its waits. In the first 20 s of reads each table's top block and directory had to be fetched, and at 25,000 commits/s half of the reads were refused. Nothing fetches them ahead.
The first row's last phase merged 1.6 GB after 0.3 were flushed. The likely cause is that 32 copies of one shard reach a merge together; it was not traced. No run lasted 30 minutes.

## The size of windows

[Capping the logs](restart.md) shrank a flush from 1.5 MB to 0.6, so twenty made a window of 11 MB with two bursts of each conversation. With rising ids and such flushes:

| Runs merged at once; a window's least share | Runs | Latest 20: blocks | µs | Merged | Flushes and merges, µs a message |
|---|---|---|---|---|---|
| 20; 1/48, as it was | 46 | 3.6 | 93 | 1.1 | 4.0 |
| 48; 1/48 | 46 | 3.4 | 93 | 1.15 | 4.1 |
| 8; 1/24 | 23 | 3.9 | 77 | 2.1 | 5.2 |
| 20; 1/24 (chosen) | 24 | 2.9, and 2.8 to 3.2 in later runs | 69 | 1.8 | 5.1 |

A microsecond a commit and 0.7 more bytes written buy 25 µs and 0.7 reads a scan, and halve the directories. A store that is never scanned loses by it. A growing shard also outgrows its first windows sooner, and merges them again. Two reads a scan would need the newest window to be merged again and again, which was not built.

## zstd, and the size of blocks

[directory-text.py](../probes/directory-text.py) packs 124,000 messages of the BYU PCC lab's Chit-Chat dataset as table entries. Dictionaries learned from other conversations.

| | Bytes a message: text | As JSON | µs to unpack a block |
|---|---|---|---|
| LZ4, 16 KiB (kept) | 53 | 71 | 7 |
| zstd 3, 16 KiB | 41 | 51 | 21–27 |
| The same, with a dictionary of 16 KiB | 37 | 48 | 27–35 |
| zstd 3, 4 KiB, with one of 110 KiB | 36 | 46 | 10–11 |

The last row is the attractive one. But its index is four times as large, and its dictionary must be shared: one in each of 150,000 tables does not fit in memory. A shared one keeps pieces of
messages after a purge. So only zstd 1 without a dictionary was built ([directory-zstd.patch](../patches/directory-zstd.patch)), and run in the probe with those messages as JSON, beside notes that do not compress:

| Windows | Shard, MB | Get, µs | Latest 20, µs |
|---|---|---|---|
| LZ4, 8 KiB | 158 | 13 | 55 |
| LZ4, 16 KiB (kept) | 156 | 17 | 60 |
| LZ4, 28 KiB | 153 | 24 | 92 |
| zstd, 8 KiB | 130 | 21 | 79 |
| zstd, 16 KiB | 128 | 28 | 97 |

zstd saves 18% of the disk for half a core at the customer's rate of cold reads, and cores are what a node lacks. Blocks of 8 KiB save 4 µs, and double the indexes, which must fit beside the directories.

## Mistakes

- **A wrong answer, found by reading.** An earlier page skips the tables that follow the run of its first key. In the middle of a merge that key could lie in an input, beyond the new table's span, and the page lost the table's keys.
  It was never released. The random test had not met it, and now starts half of its scans at tables' edges. Of ten faults planted in the new logic it and its neighbours caught nine; the tenth got a test.
- **Counted scans sometimes took 7 blocks.** I blamed small blocks and the cache. A flush had learned a form from the order in which the generator's conversations post, and no sample can show that the default was better. A shard whose ids count well no longer learns.
- **Counted shards flipped between tiers and windows,** since small runs have many owners for their keys. Long stretches no longer count as strays, and sealed runs decide.
- **Larger windows would have rewritten an upgraded store,** with commits held back meanwhile. A forged one wrote 36 GB in a minute. Earlier releases' windows now stay sealed.
- Binary keys have dozens of shapes, which filled a mask of 128 bits and hid the directory from a quarter of one test's tables. The mask now lists its errors.
