# Reads that do not delay commits

## The problem

With five follower reads a commit at 25,000 commits/s on two cores, the one network thread took 74% of the leader's
samples. It decoded queries, indexed logs, encoded answers and drove Raft, so each commit waited behind reads twice. A
follower that stopped or lagged kept its reads for seconds. And readers and watchers could make a node hold any amount.

*Pinned* figures are three copies of two cores each on tmpfs, with 1 ms added to each fsync, for 10 to 24 s. That host was
busy: one build's commit p99 ranged from 10 to 26 ms between runs, so only CPU and large differences mean much. *Machines*
are three of two cores, 2 ms apart, for 13 to 15 s. All are single runs of the `customer` workload on four connections
unless they say otherwise. Waits are p50 / p99 in ms. Later builds include that hour's changes to the commit path.

## Threads

The network thread now only gathers a stream's messages and waits for the barrier. Read threads, one for two cores, decode,
answer and encode. A message of about four gets is still answered where it arrives, as is a single `Get`: two wake-ups cost
more than that. (That exception was not timed by itself.)

| Reads are answered | Commits, pinned | Reads | Leader's µs a commit |
|---|---|---|---|
| On the network thread (`710e150`) | 7.8 / 45 | 6.1 / 88 | 64 |
| On a thread of their own | 7.4 / 27 | 4.1 / 30 | 70 |
| The same, as `SCHED_BATCH` (chosen) | 5.9 / 37 | 2.6 / 40 | 67 |
| As `SCHED_BATCH` with a slice of 10 ms | 6.7 / 30 | 3.4 / 154 | 69 |
| At nice 10 (the generator was late too) | 10.4 / 47 | 10.1 / 62 | 66 |
| As `SCHED_IDLE` | 6.1 / 18 | 4.8 / 150 | 70 |

The last three differ from the chosen one by one argument in `read_threads.rs`. `SCHED_IDLE` is best for commits, but a
checkpoint then starves reads, and a commit that reads a counter can wait for a reader's lock. The hand-off costs more than
direct encoding saved, so the gain is in waits and not in CPU. [read-speed.md](read-speed.md) had rejected threads for
reads: those were four more threads on four cores, and left decoding on the network's.

Answers are written straight into their message. Queries of one barrier that repeat a lone scan copy its response, within one
message of 64 KiB. Sharing across barriers would need a cache and a rule for when it is stale, and was not built.

## Barriers

Most of what is left on the network thread is the kernel's cost for each message and wake-up. A node that answers over 16,000
reads a second while it commits now starts its barriers on the timer's millisecond, so that all streams share one. I expected
a fifth, and got about 4%: the three nodes took 174 and 176 µs a commit without it, and 165 and 173 with it; on machines, 160 and
154. A round trip already batches most of them. It costs a caller that waits for each read up to a millisecond on such a node,
which is why the threshold is not lower.

## Which copy answers

| Follower reads go to | Leader, follower µs a commit, pinned | Commits on machines at 15,000/s |
|---|---|---|
| All three, by shard (`4b74d40`) | 65–69, 49–52 | 34 / 173 |
| The followers, and the leader when they have a backlog (`e4883f1`) | 54–55, 57–58 | 32 / 80 |

The busiest node sets the rate, and that was the leader. The price is that two caches add up, not three.

That second rule was wrong between machines. A round trip alone makes a backlog, so the leader still took a fifth of the
reading, and at 25,000 commits/s that was what it did not have. Now it helps only while both followers are slow beside it:

| Machines, 25,000/s, 12 s | Commits | Reads | Leader idle |
|---|---|---|---|
| `8650384` (two runs) | 59 / 170; 82 / 481 | 70 / 219; 122 / 696 | 7% |
| The leader takes any backlog (two runs) | 192 / 836; 713 / 1,131 | 45 / 236; 36 / 95 | 5% |
| The same, with read threads at nice 10 | 37 / 356 | 26 / 78 | 10% |
| The leader helps only slow followers (chosen) | 15 / 98 | 17 / 59 | 27% |
| The same, at nice 10 | 18 / 167 | 20 / 62 | 21% |

So on a full leader, reads with a thread of their own take more from commits than they did on a shared one, and nice 10 gives
much of it back. That matters without follower reads. It is left out because a thread's nice value passes for good to the threads
that it starts, and read threads start the node's blocking threads. Cold reads would first need a pool of their own.

The chosen build, pinned at 25,000/s for 12 s in a quieter spell:

| Workload | Commits | Reads | Leader, followers µs a commit |
|---|---|---|---|
| `customer`, `1afd179` | 5.3 / 27 | 2.2 / 32 | 59, 49, 43 |
| `customer` | 4.3 / 11.4 | 1.7 / 18 | 41, 45, 45 |
| `history` (the generator was 1.5 ms late) | 4.4 / 21 | 2.1 / 27 | 42, 51, 51 |
| `fanout` | 5.2 / 18 | 2.1 / 14 | 48, 47, 45 |
| `customer` on one core | 7.5 / 264 | 8.6 / 165 | 37, 37, 35 |

With 32 connections, `e4883f1` gave 7.7 / 13 and 5.4 / 17, against 19 / 105 and 21 / 201. For `crowd` at 12,500/s it gave p99s of
90 and 48 against 137 and 164, but its generator was 7 ms late in the bursts. Four cores a copy were not measured.

## Hedging

A read that has waited twice another replica's usual time plus 10 ms goes to that one too, and the first answer counts. Moving
it instead would make a read that is slow by nature start again. The first version hedged by age alone, so a stall of all three
doubled their load. Now the other replica must be idle, or have answered a later read.

| One follower paused, then catching up | Read p99 of the run | Worst second | Seconds before the pause |
|---|---|---|---|
| Pinned, 25,000/s, `1afd179` | 1,868 | 3,047 | 14 to 91 |
| Pinned, hedged | 179 | 393 | 14 to 63 |
| Machines, 8,000/s, `8650384` | 181 | 1,974 | 40 to 60 |
| Machines, hedged | 39 | 55 | 30 to 43 |

The pause itself no longer shows. The pinned run's worst second came as the follower caught up, when commits waited 203 ms too.
A replica that takes over shards must also index their logs first. That is probably behind the runs whose read p99 was 70 to
330 ms with no fault, but it was not traced. Keeping a second index warm would cost every follower a whole index, always.

## The unflushed log

Searching it is about half of a read thread's time, and nearly all of that is cache misses. The fences between leaves now
have their digests side by side, and a leaf is prefetched whole. That gain was too small to tell from the noise in a node's CPU.
Keys of one conversation still tie on their digests and are fetched from the log. Whole keys in the leaves would end that, for
about a quarter more memory in each log, and so more flushes. It was not built.

## Memory

| Case | Before | After | What changed |
|---|---|---|---|
| 50 stalled watchers of 8 MiB commits | 2,085 MiB | 334 MiB | They wait for the watchers' share. tonic's buffer, which never shrinks, is out of the way |
| `apply`, 2,000 gets of 1 MiB, unread | 2,189 MiB | 24 MiB | Fewer start while answers are large. One that finds no room is read again in its turn |
| A million range deletes, budget 256 MiB | 929 MiB | 254 MiB | Each weighs 1 KiB from the start, so the log is flushed before its index is built |
| Compacting 80,000 keys of 4 KiB | 38.8 s | 0.8 s | A block is at least 12 times its bound: 76 tables where there were 1,337 |

The range deletes at first did not always keep to their limit of 384 MiB. Of 21 runs on a busy machine, 20 peaked at 202 to 352 MiB and one at 438.
We looked for bytes outside the account, and there were none: the account was right, and nothing enforced it. At full pressure commits only crawled,
and the crawl holds no batch for over a second. A batch of range deletes weighs 26 MiB, and their flush syncs a table for each 730 of them, so a slow
disk let the log grow without bound. With 20 ms added to each table's sync, the peak was 640 MiB. Now commits stop at the limit while a flush is under way, and
that run peaks at 318. With no flush running they still crawl, since on a full disk it may take a delete to make one possible.

The rest of the spread was a read that indexed a full log while a flush sorted it: about 1.1 KiB a delete between them. With 0 to 10 ms added to tables'
syncs, eight runs peaked at 298 to 338 MiB when a delete weighed 1 KiB, and sixteen at 215 to 263 when it weighs 1.5 KiB.

A shared bound lets those who stall starve those who read. For feeds and dumps that would be a new fault, so their messages go
to HTTP/2 in pieces, and one that is not read for a second while others wait is dropped. Large read answers keep their older
rule, a refusal after 2 s. Small ones are always let through, 256 KiB a stream, so that much for each stalled stream is counted
but not bounded by the share. The last pieces of a stalled feed, in HTTP/2's buffers, are not counted.

The work for each table is still more than linear in a shard's tables. Long keys just no longer make thousands of them.

## The stall that is left

On a quiet machine, at `c9d7407` and `da6caee`, the customer load often had one second with a commit p99 of 100 to 170 ms near its
475,000th commit: after 19 s at 25,000/s on two cores, and after 9 s at 50,000/s on four. The standard load had none there. In one profile
of all three copies, the first large flushes ran at about that point, and for 0.4 s of them the read threads' time doubled, in `Log::key`,
`Order::push` and `Index::find`. Our guess is that a hot shard's reads move to a copy that must first index a log of up to 32 MiB.
We did not show it. Runs of 15 s at 25,000/s end before this, and so had a read p99 of 5 ms where runs of 60 s have 350.
[log-index](../storage/log-index.md) has the cause and its cure.
