# What a read costs

## The problem

Under the customer load, reads took more of a follower than commits did: about 10 µs each on its read threads after a minute, and more as runs
piled up. The aim was a third of that. **It came to between 54% and 72%.**

*Replay* figures are one thread's CPU time in the store alone. It answered the even shards' share of `bench`'s reads, 16 at a time, while other
threads committed, after 1.5 million commits unless a row says otherwise. The host was busy, and one build ranged from 5.7 to 8.3 µs, so each
comparison is of builds that ran side by side, once. *Machines* are three of two cores, 2 ms apart.

The first profile had no single cause. Searching and indexing the log took 38%, tables 12%, range deletes 9%, allocation 5%, decoding and encoding 6%,
and threads 15%. Nearly all of it was cache misses. A scan, one read in ten, cost as much as the nine gets.

## Fewer misses

| Change | Why | Measured |
|---|---|---|
| A range delete leads to the last one with its stem, and a get skips those older than its version | A key with any delete searched up to 45 layers | From 8.8% of the replay to 1.3% |
| A table of the latest keys by hash, in front of the log's order | The order takes ten misses, and most gets are of keys just written | With a first form of the next row, gets went from about 1.3 times the first build's cost to 0.9 |
| Keys are put in order only by whole groups, and reads look through the rest | A read of a quiet shard had to insert two keys, with no misses to overlap | |
| Excerpts | See below | Scans after 4 million commits: 28 to 20 µs |
| Prefetching for a batch, and across a shard's runs | See below | Gets: 3.2 to 2.3 µs. After 4 million commits, both together: 5.5 to 3.6 |
| A scan copies its batch out of the log in one piece, and merges the newest keys in without a sort | It had been a quarter `Bytes` and an eighth sorting | A hot room's latest 20, all cached: 10.6 to 7.1 µs. No change on `history` or `fanout` |

In all, a replayed read went from 6.9 to 3.8 µs: gets from 3.9 to 2.3, and scans from 31 to 16.

The table of latest keys was first sized by its log. Hot shards are flushed every few seconds, so theirs were the smallest for their rate. It now follows the rate.

## Excerpts

The latest 20 messages of a conversation lie in several runs, a few in a block of each, and by my count a block is 18 misses in a row. Remembering which
runs to leave out does not help, since all of those are needed. So the cache now keeps a scan's whole answer, and the next scan lays the log and any newer
runs over it. Nothing has to invalidate it. It is right for the same reason as a peer's newer runs over an old copy, and under the same condition: no
later delete has been forgotten. After 28 s of scans, three in four found an excerpt, and two thirds of those needed no run.

At first only a scan that had been seen before left one, which needed a note of every scan. On a budget of 64 KiB those notes pushed the filters out, and a get read 1.54
blocks where it had read 1.19. Now the cache's own policy decides. On that budget, where hardly any excerpt lasts, a scan reads 10% more blocks than with none.

## Overlapping misses

A lone miss takes 260 ns here, and 230 to 440 on the machines. Sixteen prefetched together take 25 each. So I wrote each read's way to its data as an `async fn` that prefetched and
yielded at every link, through the log and three runs, and polled a batch of them in turn ([interleaved-reads.patch](../patches/interleaved-reads.patch)). It gained nothing: 4.4 µs against 4.2.
The walks saved 1.9 µs and cost as much.

A probe showed one reason. A prefetch seems to hold up what follows until its address is translated:

| Instructions between prefetches | 0 | 50 | 200 |
|---|---|---|---|
| ns a miss, here | 26 | 34 | 83 |
| On the machines | 26–40 | 31–57 | 93–190 |

Collecting each round's addresses and issuing them together did not rescue it (4.5 against 4.6), as every search was still done twice. What is kept is narrower: tight loops for the steps that need
no search, which cover a whole get of a recent key. Scans gain nothing from the batch.

Huge pages for both allocators took the replay from 4.8 to 3.5 µs, and for the C library's alone to 4.2. A first trial showed nothing, until `prctl` was stubbed out: the binary's mimalloc
seems to turn them off for the whole process. They were not adopted here. [allocator.md](../storage/allocator.md) has the objection.

## Waits

With a round trip of 2 ms, a follower read could take 4 ms, and took 15. Three waits were in series before its own barrier: for the stream's last barrier, for the timer's
tick, and for the answer to another stream's ask. Machines, 10,000 commits/s for 13 s, two runs each:

| | Read p50 | Read p99 | Commit p50 | The three nodes' µs a commit |
|---|---|---|---|---|
| One barrier a stream, and one ask a node | 15.2, 15.9 | 32, 34 | 11.8, 11.8 | 173, 172 |
| Four barriers, and another ask after 0.8 ms | 11.3, 11.3 | 24, 23 | 14.0, 14.0 | 179, 182 |
| The same, with no tick | 9.7, 8.9 | 23, 22 | 12.3, 11.4 | 181, 181 |

But over loopback nothing else spaces barriers out. There, on two cores a copy at 25,000/s, a follower took 44 to 47 µs a commit with no tick and 33 to 40 with it. So a stream keeps the tick only
if one of its barriers has ever been quicker than that.

The client had two faults. It turned a read away when its usual copy's queue was full, though another had room. And it never timed the leader again after a slow spell, so one such spell
left two overloaded followers without help for good.

## End to end

Machines, one run each, `b4aa685` and then this work under the same generator. The later build has the same hour's changes to commits, the log's order and the allocator too.

| Load | Read threads, µs a read | Read p50, ms | Read p99, ms | Commit p50, ms | All three nodes, µs a commit |
|---|---|---|---|---|---|
| `customer`, 15,000/s for 100 s, before the barriers overlapped | 9.2, 5.7 | 22, 19 | 606, 442 | 14.5, 13.9 | 157, 154 |
| `customer`, 15,000/s for 62 s | 6.6, 4.7 | 15.0, 11.6 | 54, 50 | 12.4, 14.9 | 137, 146 |
| `history`, 12,000/s for 62 s | 12.0, 6.5 | 16.9, 9.6 | 375, 35 | 12.9, 12.6 | 181, 165 |
| `crowd`, 10,000/s for 62 s | 9.2, 6.6 | 17.0, 10.4 | 76, 68 | 14.2, 16.0 | 153, 158 |

**The nodes' whole CPU hardly fell.** A follower's network thread now takes about 3 s more in a minute, at least part of it for the extra barriers and replies, and the hosts withheld
up to 7 s of a node's time in some runs. Two of these cores did not carry 25,000 commits/s with their reads, in the last build tried at that rate.

## What is left

- A get of an older key takes several times a recent one: the log's order, a filter in each run, an index, four misses in the cache, and the block.
- Putting keys in order is about a tenth of a read thread's time, and the search for a scan's first key a twentieth. Taking a batch's searches of the order down to their leaves together gained 2%, and was not kept.
- Answers are still built as `Bytes` and then encoded. Writing them straight from their sources might save a tenth. It was not built.
- A reply repeats its root, which I reckon at 6% of the customer load's bytes. Leaving it out would need a flag from the client.
- Sending a batch to the first read thread until it has a backlog would save wake-ups on four cores. But one long scan would then hold up others while threads were idle, so it was dropped untimed.
