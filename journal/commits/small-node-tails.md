# What the slowest commits of a small node wait for

## The problem

Three copies on one or two cores held 25,000 commits a second in one run of three. We blamed a new store's first second. But a run of 60 s may have 15,000 commits
over 10 ms, and that second has only 3,000 to 9,400, once 13,400. Timestamps at each stage, laid beside a profile cut into seconds, put ten times as many in a few later spells.

*Quiet* runs are on AMD EPYC machines that ran nothing else, and *shared* ones on an Intel machine that was also compiling. All add 1 ms to each fsync. Builds have thin LTO
unless a row says otherwise. The quiet machines were not profiled, so each cause was seen on the shared one, and inferred for them.

## Stray reads on the leader

Followers answer the reads, so the leader has no [index](../storage/log-index.md). A client asked it too whenever a follower was 10 ms late. One such read did two kinds of harm.

| What followed | How it showed | Now |
|---|---|---|
| Appends began to index every old log. They were meant to gain at twice their own rate, but took 256 operations for each 32 | Shared: 31 to 39% of the core for 5 s, and 8% ever after. Quiet: 38,000 slow commits in 5 s, which waited for the leader's write stage | They gain at twice. Each read buys 1 MiB of indexed growth, and not the whole budget |
| The read indexed its own shard, with a fair half of the core | Shared: 100 ms of work, and that second's p99 was 30 ms | It yields after each slice, and the client is slower to ask the leader |

## Trees are filled during the sync

Memtables and indexes were over half of the write stage, and the record needs neither. An [earlier try](../storage/index-and-flush-cost.md) gave the index a job on another thread,
which cost up to 3 µs a commit. Now the thread that wrote the record hands the sync on, and fills the trees itself.

A scheduler trace also showed the network thread woken for an event while the waker held the events' lock. It ran for 10 µs, yielded, and lost its turn.

| Shared, one core, runs of 5 or 6 s. Each row adds to the last | Median, ms | A follower's µs a commit |
|---|---|---|
| Before, half an hour earlier | 5.4, 5.3 | 17.7, 19.9 |
| Wake after unlocking | 4.7, 4.9 | 18.2, 17.7 |
| Trees during the sync | 4.6, 4.5 | 18.4, 18.8 |
| Yield to the thread that was woken to send or sync | 4.4, 4.5 | 18.6, 19.0 |

For the library at 250,000/s on 14 shared cores and tmpfs, the median went from 7.1 ms to 3.4 in one pair of runs. In an earlier pair the old build had 4.7 and the new one fell behind,
probably for the machine's other load. On 32 quiet cores and a real disk it gained nothing, at 4.8 against 4.7, and CPU rose from 21 µs a commit to 25.

## Background work

None of these was timed by itself.

| Seen | Change |
|---|---|
| Once reads fill the cache, it takes memory back from the logs, and flushes take twice their usual share of the cores for some seconds | It takes it back at a third of that pace |
| A checkpoint uses most of the budget, so flushes catch up in a burst as it ends | The unhurried share of one or two cores is a tenth, and not a fifth |
| Commits stopped for 55 to 94 ms at the first checkpoint's end, on tmpfs, most likely while the reserve grew | They wait only for a reserve that is missing, or on a low disk |
| An old segment was removed under the lock that a record may need for a new one | It has its own lock |

We had suspected new segments of the stalls under a flood. In runs at 250,000/s no record took over 6 ms: on tmpfs before that last change, and on a quiet disk after it.

## What lost

[small-node-tails.patch](../patches/small-node-tails.patch) has the switches. It needs the timestamps of [waits.patch](../patches/waits.patch).

| Quiet | Slow commits in the first second, without | With |
|---|---|---|
| First segments of 8 MiB, one core, no journal | 4,100 | 3,500 |
| The same, filled with zeros, with a journal | 8,500, 7,400 | 8,600 |
| The same on two cores | 4,800 | 9,400, 8,200 |
| Those, and a log mapped only at its fifth append, one core | 3,500, 8,600 | 5,900, 5,800 |

On tmpfs there were 26. A new log costs ext4 about 38 µs: 10 to search its directory twice, 10 for the inode and the open, 7 for its first page and 11 to map it. Files made ahead and linked
on first use would still cost about 14, and every new store would pay for 4,096 of them. That was not built.

One switch told of a durable record with the pipeline's lock released. **It gave wrong receipts,** since another sync could then pass this one. The lock must cover the event and the batches' move to the last stage.

## Where it ended

**Neither row held in the last quiet runs,** single ones of 60 s, two at a time on one machine. They lack three of the changes above: the read that yields, the slower client, and the smaller share.
Those have had no quiet run.

| Load, cores | ext4's journal | Median, ms | p99 | The median second's | Worst later spell | µs a commit: leader, follower |
|---|---|---|---|---|---|---|
| Standard, 1 | No | 5.0 | 46 | 6.9 | Seconds 48 to 54 | 27.5, 22.6 |
| | Yes | 5.1 | 119 | 7.6 | 46 to 49 | 30.5, 24.0 |
| `customer`, 2 | No | 4.7 | 13.2 | 7.5 | 49 to 54 | 56, 58 |
| | Yes | 3.9 | 12.2 | 5.9 | 48 to 55 | 54, 55 |

Those spells come when all three copies flush. With a journal, appends also wait for it, since each changes its file's time, and each flush commits all those changes.
`lazytime` should spare that, and so would syncing new tables only at the checkpoint. Neither was tried.

The library's write stage was busy 88% of the time at 250,000/s, and 94% when it saved 325,000 of the 400,000 asked for. The helper's copying is the part of it that only one core does,
so it should move to the record stage, which is a third busy, or to several helpers.

With every change, `68acc964` ran on the shared machine, with a journal. † marks a generator over 1 ms late, which makes the run no measure of a tail.

| | Median, ms | p99 | Leader's µs | Follower's |
|---|---|---|---|---|
| Standard, 60 s | 4.6†, 5.6†, 4.3 | 15†, 477†, 16 | 26 to 27 | 21 to 22 |
| `customer`, 60 s | 12†, 5.4†, 3.3 | 61†, 42†, 8.1 | 36 to 43 | 39 to 43 |
| Standard, 25 s | 3.8, 4.3†, 7.5† | 7.2, 15†, 36† | 19 to 22 | 16 to 18 |
| `a93f1730` beside those | 4.3, 4.6†, 8.9† | 8.8, 33†, 50† | 21 to 23 | 16 to 18 |
