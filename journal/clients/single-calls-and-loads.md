# Single calls, `load`, and TypeScript's scans

The [study of the CPU](../commits/production-setting.md) named these as the slowest interfaces. Every figure here is from three copies of two cores on tmpfs, with 1 ms added to each fsync, on a machine whose load average was 100 to 200.
That made everything two to five times slower than in the study, so only builds that ran in turn compare. None is a headline.

## Single gRPC calls

`h2load` kept 64 calls under way on each of 4 or 16 connections. The figures are the leader's µs a call, in runs of 3 to 5 s. **The target of 30 is missed.**

| Build | Get | Get, before callers had a thread | Commit | Commit, before |
|---|---|---|---|---|
| With [a thread for callers](../reads/callers-threads.md) | 60 to 73 | 39 to 49 | 50 to 58 | 44 to 52 |
| Its tasks run in order, and the first try at shared barriers | 61 to 69 | The same runs | 54 to 71 | The same runs |
| Reads that come together share a barrier (chosen), later runs | 57 to 67 | 58 to 60 | 70 to 73 | 53 to 61 |

A thread of their own made single calls dearer at about the same rate. Raft's thread was now free, so it began a barrier or a batch for every few calls, where it had found dozens waiting. The followers paid too: 12 µs a get, where they had paid 3.
The first try had the barrier itself yield to other tasks before it asked. It gained almost nothing, because the second read to poll it ended that yield. Now each read yields. Gets then cost the leader about what they did, and followers 7 to 12.

Single commits still cost a quarter more than before, in smaller batches. Of a get's 32 µs on the callers' thread, the socket took 7, HTTP/2 about 7, tonic about 7, and the read with its barrier 4.5.
The next step is to answer `Get` and `Commit` without tonic and without a task each, as streams are.

## Letters

A second design was built beside the one that was kept, and is much like it: a round's letters go at once, each on the condition of the last one's mark. It joined reads too, in a new field of the message that 0.5.0 ignores.
On four partitions that shared four cores, one run each, it took one pair from 376 letters a second to 9,300, 400 pairs from 5,400 to 11,500, and about 20,000 pairs from 2,300 to 3,400. The later runs were longer, and the machine calmer. The two designs were not timed side by side.

## `load`

It parsed 64 MiB, then looked for those keys 1,024 at a time, and then saved them one commit at a time, so nothing was busy. Now a thread parses the next chunk, and four reads or commits are under way. Commits of different ages still go oldest first.

| A million keys of 100 bytes, keys a second | `load` | `apply` of the same, in the same run |
|---|---|---|
| Before | 111,000, 114,000 | 273,000, 245,000 |
| After | 260,000, 239,000 | 363,000, 276,000 |

That is 72 and 86% of `apply`, which makes no read and checks no condition. A chunk's reads still end before its commits begin. `load --group` is unchanged, since a timer's line must not pass its key's.

## TypeScript's scans

Rust made two `Buffer`s and an object for each entry. It now gives a page as one, and TypeScript cuts that up. So a page's entries share their memory. In one run each of `typescript/bench.js`, a scan of 20 went from 302 µs of the client's CPU to 147, and from 3,800 a second to 6,700.
A get took 84 and 93 µs in those runs, at a sixth of its usual rate. **So the target of 25,000 a second is not shown.** `entries()` and feeds still make each entry in Rust.

## Without tonic, and without reads

`testing/stress/interfaces.py` times both. These are the leader's µs a call, from two runs in turn with three copies and `h2load` on four shared cores.

| Build | Commit | Get |
|---|---|---|
| Before | 39.8, 40.5 | 29.6, 30.7 |
| Single commits and reads skip tonic | 33.5, 32.5 | 23.7, 23.7 |
| They also run on their connection's task (chosen) | 25.6, 28.3 | 19.2, 21.4 |

On a quiet machine, with six cores for the copies, one run of the last had 33.3 and 28.8, so **a commit misses 30 there.** No earlier build ran beside it. The profile is flat, and the kernel has a fifth of the callers' thread.

`load` now reads a chunk only if the last one found a key, or one of its own conditions fails. On four shared cores it went from 154,000 to 224,000 keys a second to 268,000 to 306,000, beside 339,000 to 473,000 for `apply`.
On the quiet machine it had 460,000 to 535,000 and `apply` 844,000 to 936,000, so **it is at 49 to 63%.** It parses and sorts its first 64 MiB before it sends anything, which is a sixth of this input, and each key has a condition.

TypeScript's scans were not changed. On the quiet machine they ran at 6,800 a second and 144 µs each, so the busy machine was not why they miss 25,000.

## The bindings' reads had regressed

The guess above, that a busy machine or the making of entries was to blame, was wrong. A get had gone from 13 µs to about 90, and **44% of that was `memmove`.**
Each read is a task, and its future had come to hold the searches of a pinned scan and of a listing. Async blocks hold what they capture and again what they await, so it was copied several times over. Python's reads take the same path, and were not timed.
The rare parts are now boxed, and a test bounds the size.

Then `--trace-gc` showed that nearly every answer outlived its minor collection: 19 MB fell to 17, in 20 to 25 ms. A `Map`'s outgrown tables keep their entries until a full collection, and so each caller's promise and page.
Emptying a holder in the map cured that in one run, and not in a later one. The guess is that V8 had begun to make the callers in its old space. A caller now drops its own promise, and in three runs 19 MB fell to about 6.

These are the client's µs, with all its threads, from `typescript/bench.js` on two shared cores. Runs in one row pair took turns.

| Machine's load | Build | Get | Scan of 20 | Scans/s |
|---|---|---|---|---|
| 120 to 480, not in turn | Before | 97, 87, 90 | 178, 161, 151 | 5,200, 4,100, 4,900 |
| | Small futures alone | 41 | 129 | 6,100 |
| 30 to 130 | Before | 132, 97, 99 | 185, 123, 178 | 9,200, 8,100, 5,600 |
| | With the first cure of the map | 39, 30, 42 | 109, 114, 99 | 8,900, 8,800, 9,900 |
| Up to 210 | Before | 116, 178, 157 | 253, 335, 288 | 2,200, 1,100, 1,800 |
| | With the second (chosen) | 68, 42, 44 | 114, 105, 145 | 5,600, 5,700, 3,100 |

The best single run had 13,000 scans a second. **So 25,000 is not shown,** and no quiet machine was free. This is a scan's 108 µs before the second cure:

| | Share |
|---|---|
| The event loop: V8, with its part of the collections | 29% |
| The event loop: copies, `malloc`, Rust's conversions, and waking the client | 17% |
| The client's thread | 31% |
| The collector's own threads, which the second cure is for | 21% |

Making the 40 `Buffer`s takes only 4 µs by itself, and `Buffer.from` in place of `subarray` gained little. What is left on the event loop is a named property for each field, each way, and a buffer for each page. Requests and answers in one shared buffer would remove both.

## Why `load` was slower than `apply`

| For a million keys, on a lone node | `load` | `apply` | What was done |
|---|---|---|---|
| The node's ordering thread | 3.2 s | 0.6 s | Half was the key cache, which took in each condition's key. A commit now offers it only 1,024 |
| The node's threads for callers | 1.0 | 0.8 | One scan for each shard shows that a chunk is new, in place of a get for each key |
| The command | 3.3 | 1.9 | Sorted input skips the map, and its check clones nothing |

The last two alone took the command from 3.3 s of CPU to 2.4, and the whole from 6.5 s to 5.8, in one run each at a load of 120. With all three, in turn, on three shared cores with a lone node:

| | Keys/s | The node's CPU, s |
|---|---|---|
| `load` before | 297,000, 308,000, 327,000 | 3.6, 3.5, 3.5 |
| `load` | 491,000, 508,000, 480,000 | 2.3, 2.4, 2.2 |
| `apply` | 684,000, 679,000, 623,000 | 1.6, 1.6, 1.8 |

**That is 72 to 77%, and still a miss.** Each key has a condition, which doubles what is sent and costs a look-up. One condition for an empty range would end that, and needs a new level.
`load` also parses its first 64 MiB before it sends any, so that a mistake in a small input saves nothing.

Single gRPC calls were not worked on again. One run of `be9440ec`, at a load that rose past 100, had 64 µs for a commit and 39 for a get.
