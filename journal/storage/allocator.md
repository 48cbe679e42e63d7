# The allocator

## The problem

A node must stay within its memory budget plus 128 MiB. With mimalloc, a node with a budget of 128 MiB
reached 900 to 1,100 MiB when the customer load overran it, and 250 to 270 MiB on a budget of 64 MiB when
it did not. The store's own accounts were within the budget. The rest was pages that mimalloc keeps for each
thread, and a node that reads from disk has about a hundred.

## Options

4-core VMs, 1 ms added to each sync. Each of six machines ran all three, in rotating order. The node had
`--memory 64MiB` and the customer load at 8,000 commits/s for 25 s. The peak is the library's, on the standard
load for 15 s, on six other machines.

| Allocator | Peak resident MiB | Node CPU µs a commit | Peak commits/s |
|---|---|---|---|
| mimalloc, no huge pages | 252–270 | 180–206 | 152,000–232,000 |
| glibc, 4 arenas | 123–129 | 191–219 | 117,000–183,000 |
| mimalloc up to 512 bytes, glibc with 4 arenas above | 143–155 | 178–203 | 152,000–203,000 |

The last meets the limit of 192 MiB, at close to mimalloc's speed: on each machine its peak was 0.86 to 1.07
of mimalloc's, where glibc's was 0.72 to 1.05. The binary draws the line at 1,024 bytes, so that an encoded
commit of the standard load is on the fast side. The first design is commit `b57a91a`.

## What did not work

- Making mimalloc purge at once. Under overload that gave 520 to 580 MiB, and cost CPU in page faults.
- Huge pages, which mimalloc asks for by default. The first touch of one stalled the order stage for 7 ms.

We had assumed that a fast allocator was a free gain, and measured only speed until the memory benchmark ran.
A program that embeds the library chooses its own allocator, and meets the same trade.

## Where the rest went

Overrun by the customer load, a node still reached 1,324 MiB on 1 GiB, though the store spent only three quarters of it.
We assumed that something large was not counted. Counting live bytes in the allocator, by size, said otherwise: 860 MiB
were live where the store had counted 820. Of the 1,206 MiB resident, 210 were holes in glibc's arenas and about 130 were
pages that mimalloc kept. Under the standard load the holes are far fewer, so no fixed share is right.

| On 1 GiB, overrun for 80 to 140 s | Peak MiB | Live at the end |
|---|---|---|
| Spend 3/4 | 1,218 to 1,327 | 860 |
| Spend 3/4, glibc alone | 1,071, and 29% fewer commits | 870 |
| Watch the resident size, and spend less as it nears the limit | 1,109 | 680 |
| The same with one arena | 1,056 | 840 |
| The same with four, trimming the heap each second | 1,072, and each trim took 20 to 57 ms | 850 |

The store now watches. What it withholds depends only on the present size, so there is no state to wind up when freed
memory stays resident. It trims only at the limit. One arena is the most frugal, but see below.

## Spare blocks

Each block that enters the cache is a `malloc`, and each eviction a `free`, 130,000 times a second from 70 threads on 8 cores.
A thread that loses its core in an arena stops the others. With 25,000 commits and 125,000 reads a second, on one VM:

| | Read p99, in intervals of 10 or 12 s after the first 20 |
|---|---|
| glibc alone, 2 arenas | 4,800 to 11,000 ms |
| 4 arenas | 2.2 to 44 ms |
| 64 arenas, where the store had to give up half of its budget | 4.6 to 4,400 ms |
| 4 arenas, and eight spare blocks of each size in front of them | 1.3 to 24 ms |

The host's noise is as large as the gap between the second and the last, so that gain is likely and not proven.

### Spare chunks

On 190 MiB the process sat at 288 MiB with half of its budget withheld. A sampling heap profile found 118 MiB live, in arenas of 263.
All four arenas were the same size: a log's chunk is allocated by whichever thread is committing and goes back to that arena, so each
had held most of the logs at some time. Withholding cannot help there, since it only makes more holes.

| 1.2 GB in 100 shards, in tmpfs, single runs | Peak MiB when writing | And with reads | Cache, MiB |
|---|---|---|---|
| Four arenas | 232 | 288 | 59 |
| One arena, or two | 156, 182 | 238, 238 | 116 |
| Chunks mapped by themselves | 162 | 234 | 117 |
| 512 spare chunks (chosen) | 175 | 249 | 116 |

Fewer arenas bring back the locks above, and a mapping for each chunk costs two system calls and eight page faults.

## Small budgets

On 64 MiB a node at a rate that it can hold took 148 MiB. Overrun, it took 416: 128 read threads and 64 MiB of queued commits,
and the allocator kept all that they had touched. Both now follow the budget, which gave 260. Drawing mimalloc's line at 256 bytes
gave 203, but puts the standard load's commits on the slow side. So the line follows the budget too: below 512 MiB it is at 128
bytes, and blocks from 256 KiB are mapped by themselves. That gave 212 on 64 MiB, and took 256 MiB from 410 to 378.

The last 20 MiB were not the allocator's. Of 112 MiB live, 50 were requests that the node had taken and not begun: HTTP/2 windows that
ignored the budget, and 256 KiB of reads for each stream, which are eight times that once decoded. With windows of a sixteenth of the
budget and batches of 64 KiB, three alternating runs gave 172 to 177 MiB against 204 to 213, and a tenth more commits.

The first 40 GB run, on 190 MiB and 32 cores, peaked at 356 against a limit of 318, and then sat at 291 with its cache at the floor.
A trim came every second, freed nothing for long, and put reads' p99 at 24 to 30 ms. Sixteen merges had run at once, where 8 cores
allow four. Merges now number one for each 32 MiB of budget, and only a process that is nearly out of its allowance trims that often.

## 65,536 shards

On 256 MiB under `ulimit -n 256`, the documented 460 MiB was a lucky run: another reached 638. The profile gave four causes.

| Where the bytes were | MiB | What changed |
|---|---|---|
| Logs, since commits were held back at 3/4 of the budget however much was withheld | 200 | That mark now falls, and many shards are allowed for beforehand: 105 |
| Of those, the headers of 128-byte chunks | Up to 70 | A small log's last chunk grows in place |
| A checkpoint's list of carried copies, which it needs for every log whose descriptor was closed | 65, and the holes that it left | Varints: 31 |
| Each shard's entries in the catalog, the planner and the tree | 130 | Only empty room in maps and lists went |

Smaller logs mean twice as many tables, and cost about a third of the rate (131,000 commits/s before and 77,000 to 102,000 after, in tmpfs).
Doubling a small log's chunk was tried first. It wasted so much of a tiny budget that a test's damaged shard was refused commits too soon.

## One arena, and classes

The arenas' holes and the withholding later [brought long runs down](long-runs.md#1-the-heap). The spare chunks are gone again.

## Small blocks on a small budget

A real store of 11 GB on 190 MiB [saved 14,900 of 25,000 commits a second](two-terabytes.md#the-real-engine) on 32 cores, at 500 µs each. We suspected the disk, the cap on the page cache, and a regression.

| Suspect | What ruled it out, on the same kind of machine with 3 GB |
|---|---|
| The disk | It does 100,000 reads a second. The run made 23,000, with under three under way |
| The cap | With none, and 2,700 disk reads a second, the store still saved only 21,300 to 21,900. The kernel took 2.6 cores |
| Reading ahead | 128 KiB in place of 8 MiB left it at 16,300 |
| A regression since 0.5.0 | The allocator's rule is older than that release. Its run there was lost to a timeout of ours, so see the table below |

On a busy machine, one fill took 47,600 commits/s with `--memory 511MiB`, and 97,200 with 512. That is the line below which mimalloc gets nothing, and so every small block met the one arena's lock ([bug 1600](../bugs/1600-small-memory-queues-at-one-lock.md)).
The two choices had been made apart, each for memory, and on machines of four cores.

| Option | Verdict |
|---|---|
| mimalloc again, or more arenas | Not tried again. Each has broken the memory bound, as above |
| A longer cache for each thread | Not built. It grows with the threads, and does nothing for blocks that another thread frees |
| **Chains of 2 KiB for each core, and a depot** | Chosen. On the busy machine a fill took 45,100 and 73,300 commits/s, in turn with 37,000 and 38,900 |

`bench --dir DIR --create --shards 82 --peak --duration 3s` shows the same step in 0.5.0. It ran in memory, on six cores of that machine, whose load rose sharply during the first round. So compare only neighbours.

| Thousands of commits a second, on 511 MiB and on 512 | First round | Second |
|---|---|---|
| 0.5.0 | 134, 190 | 50, 81 |
| `4c06cdf3` | 120, 159 | 50, 66 |
| `be9440ec`, with the chains | 67, 60 | 59, 68 |

**The run that had failed was not repeated with the fix,** for want of a quiet machine, and no profile was taken there. So other causes may hide behind this one.

`promise/memory-after-crashes` peaked at 236 MiB with it and 229 without, of the 256 that are promised, in one run each.
