# Packing blocks of chat

## The problem

A real message took 72 bytes in a table, twice what zlib needs. [An earlier trial](directory.md#zstd-and-the-size-of-blocks) put zstd in LZ4's place, saved 18%, and was dropped.

## Options

[directory-text.py](../probes/directory-text.py) showed why that gained so little. A message of the Chit-Chat dataset has 49 bytes, of which zstd leaves 24. The other 17 of its 41 were its id's digits, its version and its place in the block,
which are noise to a general compressor. But an appended key's id *is* its version, a conversation's ids rise, and the places follow from the lengths.

| Option | Bytes a message, as text and as JSON | Verdict |
|---|---|---|
| LZ4, as it was | 53, 71 | Kept for flushes and open runs, which are soon merged again and are read most |
| zstd 1 or 3 of the same block | 42 or 41, 52 or 51 | Level 3 took 41 µs to unpack a block of text, and level 1 took 34 |
| With a shared dictionary | 36, 46 | It keeps pieces of messages after a purge |
| Smaller blocks, to unpack less | 44, 57 at 4 KiB | The indexes must fit in memory, and packing already doubles them for each byte of disk |
| Numbers as differences, and zstd 1 of the rest (`table/columns.rs`) | See below | Chosen |

A block is unpacked to the bytes that it had, so no reader changed. Release 0.5.0 reads tables in backups, so a store packs only at level 5. No table is rewritten for it: windows get packed as they are made.

## Figures

All 258,145 messages, in their own conversations, went through `apply`, `compact` and `verify` in one shard. Ids were the commits' numbers, so they step by less than on a busy node, where a message takes about 2 bytes more.

| Bytes a message | Its value | zlib of the values alone, as one stream | LZ4 tables | Packed tables |
|---|---|---|---|---|
| Text | 49.4 | 18.7 | 48.0 | **26.7** |
| As JSON | 111.4 | 29.3 | 64.2 | **39.2** |

What it costs, from `storage-bench --live 2GB --memory 10MiB --shards 6 --counters --by-pattern write turns`, with and without `--text`. Each is one run of 50 s at 25,000 commits/s on a real disk, with the page cache not capped.
The four ran side by side on a quiet machine. Bytes are for each byte of keys and values.

| Values | Blocks | Space | Made dirty: filling; then steady | CPU µs a commit, filling | Median get, µs | Latest 20, µs | Peak MiB |
|---|---|---|---|---|---|---|---|
| Text | LZ4 | 0.77 to 0.88 | 4.1; 4.9 | 39 | 18 | 107 | 57 |
| | Packed | **0.63 to 0.76** | 3.9; 5.1 | 42 | **35** | 131 | 63 |
| Random | LZ4 | 1.06 to 1.18 | 4.7; 5.5 | 36 | 12 | 81 | 43 |
| | Packed | 1.03 to 1.16 | 4.6; 5.4 | 39 | 13 | 83 | 47 |

So a cold block of text costs 17 µs more, which is a fifth of a core for a whole partition at the customer's 12,500 cold reads a second. It buys 39 to 44% of the disk for whole messages.
The benchmark's values are pieces from all over the text, and its ids are not versions, so it gains less.
