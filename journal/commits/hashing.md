# Hashing many blocks at once

## The problem

A commit of the standard load takes about 31 BLAKE3 compressions: 10 for its operations, 7 for its shards' chains and 14 in the
tree. No input is over 300 bytes. The `blake3` crate uses vectors only across the 1 KiB chunks of one input, so it did them one by
one, and that was the largest symbol in a one-core leader's profile. The roots had to stay the same.

## Options

Nanoseconds for each input, the best of nine rounds on one Zen core of a busy machine:

| Inputs | One by one | The crate's `hash_many` | Our lanes: AVX-512 | AVX2 | SSE4.2 |
|---|---|---|---|---|---|
| 256 tree nodes, of 64 bytes | 68 | 9 | 19 | 29 | 49 |
| 128 chain links, of 72 | 131 | cannot | 33 | 50 | 87 |
| 175 entries, of 67 and 278 | 188 | cannot | 52 | 78 | 129 |
| 175 entries of 0 to 1,200, drawn evenly | 669 | cannot | 369 | 418 | 533 |
| 4 tree nodes | 71 | 20 | 60 | 57 | 52 |

- **`hash_many`** ([hashing.patch](../patches/hashing.patch)) is hand-written assembly, and twice as quick as ours where it applies. But it takes
  only whole blocks, so it serves the tree and nothing else, and its authors mark it "for benchmarks only". By the table it would leave
  1.3 µs of a commit's 2.1.
- **Our own lanes** repeat the compression function, 40 lines, on `fearless_simd`, with no unsafe code. Each lane has its own block
  length, so they serve all three kinds, and leave 0.6 µs. Chosen. A test compares every length with the crate's answer, at each width.
- **Both** would save 0.14 µs more, for two ways to do one thing.

Unrolling the seven rounds gained a tenth, 0.05 µs a commit, and was left out. Our first version kept a waiting group for each number of
blocks. It avoided a sort, but clearing its 6 KB cost 200 ns a call, and the tree makes twelve calls a batch, most of them small.

## Result

On a one-core leader at 25,000 commits/s, hashing fell from 6.3% of the profile to 1.7%: from 2.3 µs a commit to 0.6 (one run of each).
The issue's profile had put it at a seventh of the commit threads, so we had hoped for 3 µs.

The tree used to be cut into 16 branches, so that cores could share a batch's hashing. That gave each branch about eight parts, too few
to fill the lanes, and there is now too little work to share. One piece of the write stage hashes the whole batch. The price is that a
commit of several large values is hashed on one core, at the library's rate for long inputs.

A hot shard's chain cannot use lanes, since each link needs the one before. Only its entries' digests do.

## Sharing it among cores again

At 300,000 commits/s on ten cores the library's write stage was 93% busy, and half of that was this one piece. So we let each core advance
some shards' roots, and the last rehash the tree, as [spread-hashing.patch](../patches/spread-hashing.patch) does. In four alternating runs of 6 s on a
busy machine, the p99 went from 12–20 ms to 29–35, and the median from 3.1–5.9 to 3.4–5.2. We did not find why. It stays one piece.
