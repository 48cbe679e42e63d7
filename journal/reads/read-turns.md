# Who gets the read threads, and how many there are

## The problem

On a quiet machine, `customer` at 60,000 commits/s on four cores collapsed near its 38th second. Each follower's two read threads were running or waiting for a core nine tenths of the time, with most of a core idle.
And a caller who flooded a node with reads [made all others wait](rings.md#too-many-reads).

## How many

One node on four pinned cores of a busy machine took 25,000 commits/s from one process, and about 480,000 scans a second from another. Two runs each, alternating:

| | Commit p50, ms | Commit p99 | The first caller's read p99 |
|---|---|---|---|
| Two threads, one line | 2.6, 2.7 | 4.0, 5.7 | 5.3, 7.6 |
| Four at nice 3, with turns | 3.1, 3.2 | 7.2, 8.1 | 5.6, 5.5 |
| Later: two threads again | 2.6, 2.9 | 5.5, 8.4 | 7.6, 13.8 |
| Three at nice 3, with all below (chosen) | 2.7, 3.1 | 6.0, 9.2 | 4.4, 11.1 |

In the last pair of runs the flood's generator fell behind, and the new client refused over a quarter of its reads.
So commits need a core that reads never take, whatever the weights.

## Turns

Callers now take turns of 128 queries or 300 µs, and all the streams of a process are one caller. Single requests together count as one. Keeping each caller's CPU time would be fairer to
those with cheap queries, but needs a rule for forgetting.

A stream could have one share of 128 queries for each thread, and one more. That was its fairness, but also a cap on its rate: the next share needed the network thread to wake. On a very busy host, a node refused
reads while its read threads used half a core. We take that cap for the cause, and did not show it. A stream may now have 24.

## Keeping reads off the threads that commits need

On the [forged store](../testing/forged-store.md), a cold get took 42 µs of a read thread and 14 to 19 of a network thread, at 12,500 a second. So a busy thread now gathers its replies for 800 µs, where it did for 300.
And one whose ring is full waits for a quick disk, where it gave each further query a task.

One run each, in phases of 14 s on four pinned cores of the busy machine, with rising ids. **The store is forged,** and its loop device lay on a shared disk. The later build has other changes to commits too.

| | Before | After |
|---|---|---|
| A cold get: µs, disk reads | 62, 1.16 | 48, 1.03 |
| Of that, on read threads and on network threads | 44, 14 | 45, 10 |
| A cold scan of the latest 20, with a tenth or more refused | 191, 3.0 | 144, 2.9 |
| Commit p99 alone, ms | 26, 187 | 23 |
| With 62,500 reads/s, all answered: commit p99; read p99 | 98; 58 | 31, 38; 37, 45 |

The threads add up to 55 µs, so **the aim of 50 for a get is not shown.** Nor do these waits hold, even with no reads.

## Slow together

In three quiet runs of six, the copies' read threads went from 2.8 cores in all to 5.7 once the followers were a little slow. The client judged each follower beside the quickest copy, and that was the leader, which it never asked.
So at 10 ms both were slow, and *all* reads went to whichever was less so, or to the leader, where nothing was cached. Late reads were hedged to the idle leader too.

Followers are now judged beside each other. It takes 40 ms more to bring the leader in, or to hedge against a copy that still answers. One that has stopped is hedged as soon as before.
To lend the leader a fixed fifth of the shards would even out four cores, but on two it has no more to spare than they have. That was not built.

## Refusing

The client sheds reads after one second of growth, where it took two. Sooner than that it cannot tell a flood from the backlog after an election. The node still refuses none, for the [reason given before](rings.md#too-many-reads).

## End to end

Three pinned copies on a quiet machine, from a new store, three runs each, alternating. The later build has all this, the [sieves](sieves.md), and the same hours' changes to commits. No answer was wrong.

| Load | Build | Commit p99, ms | Read p99 | Requests that failed |
|---|---|---|---|---|
| `customer`, 60,000/s on four cores, 55 s | `a93f1730` | 1,147, 96, 239 | Refused | 3.3, 0.4 and 2.0 million |
| | Later | 50, 19, 58 | 217, 20, 100 | None |
| `history`, 25,000/s on two cores, 30 s | Later | 11.7, 12.2, 14.6 | 9.5, 7.0, 9.3 | None |

**Neither holds.** The first no longer collapses, but its waits rise from the 20th second, as flushes begin, and a follower then needs three cores. In the second, the store's first second had a p99 of 37 to 62 ms,
and all but three of the other 90 had 10 or less.
