# How much of the Raft library to use

The `raft` crate has no I/O, so the commit log can be its log. But it believes every message that it is given, and
here some must not count. It keeps what is hard to get right and well tested: log matching, conflict repair, flow
control, the commit rule over joint configurations, and judging a vote. The replica drives `Raft` directly, and not
through `RawNode` and `Ready`, because the store numbers and writes a leader's entries before Raft hears of them.

What is ours, and why:

| Part | What the library does | Why that would not do |
|---|---|---|
| Timers | Counts ticks, with its own unseeded randomness | A run must replay from a seed. Deadlines also let a node notice that it was itself stalled, and hear its peers before blaming them |
| Heartbeats and reads | ReadIndex counts any reply, and drops requests before the term's first commit | Untrusted replies must not count, and vouching needs *all* other voters, not a quorum. One numbered round serves reads, empty commits, vouching, the drain check and standing down |
| Resending | Each heartbeat reply frees a slot of a full window | A follower with a slow disk and a quick network would be sent more without bound. The leader now asks, with no entries, whether the last message came |
| A follower's commit index | Panics on one past its log | An emptied follower gets exactly that. The follower commits up to what it has matched in this term |
| A follower's committed entries | Are taken on faith | After a forced recovery they may not be the leader's. They are compared before the first entry is sent |
| Snapshots | Pushed through Raft | An image is pulled by the follower, which then starts again, untrusted, like any other start |

A follower's ask for a read index is answered at once when the follower and the leader make a quorum, as they do
among three. So a follower's read costs one round trip, the same as the leader's.

The crate's build runs a `protoc` that it bundles for Linux on x86-64 and ARM64, so none need be installed. Its
`protobuf` 2 parser has an advisory, and never sees a byte: messages and memberships have our own encoding.

## The cost of an idle partition

At first a follower asked for its observers' sake in a message of its own, and the leader confirmed itself with an
extra round: 80 messages a second, and 0.84%, 0.59% and 0.46% of a core on the three nodes. Now the ask rides on
an echo and the answer on the next heartbeat. That is 40 messages, and 0.42%, 0.35% and 0.43%, against 0.08% for a
lone node (10 s each, on a very busy machine). Observers' word is one heartbeat older for it. With followers
also sleeping until their leader is late, a quiet 32-core machine gave 0.42 to 0.53% on the leader and 0.19 to 0.29%
on each follower (three runs).

## Throughput

A batch's bytes are shared, not copied, between the store, Raft's entry and the outgoing message. Three nodes and
the load generator on one 32-core machine and one disk, with 1 ms added per fsync, three runs of 10 s:

| Offered | Saved a second | p50 | p99 |
|---|---|---|---|
| 25,000 | 25,000 | 5.4 to 6.2 ms | 8.6 to 16 ms |
| 200,000 | 200,000 | 15 to 20 ms | 31 to 56 ms |
| Closed loop, straight after | 135,000 to 170,000 | 33 to 49 ms | 193 to 231 ms |

The closed loop is slower than the open one before it; why was not looked into. None of these runs changed its
leader, and nor did 30 s with all four processes on one core.

## What the simulation found

The stories and storms of `testing/cluster-sim` found these, all fixed:

- **Entries came back after a rollback.** A change to history expiry gave the commit log's writer a floor, which at
  open lay past a replica's unsaved records. They were then never voided, and the new leader's were written behind
  them, where a restart could not find them. No test of a lone store could see it, since a lone store never rolls
  back what it found at open. An observer in the storms did, within minutes of the change.
- **A failed rollback saved what it could not void.** The store's durable index stayed past the replaced records,
  so the follower took them for the leader's entries at the same indexes. This was 2 runs in 100,000, and showed
  only as a node that the leader refused for having diverged. The storms now aim disk faults at rollbacks and starts.
- **The right root and a missing key.** A rollback set a shard's mark of what its tree had been given to the `seq`
  that it went back to. A second rollback went further without touching that shard, and the tree then skipped a new
  entry. Roots come from the logs, so only the comparison of contents saw it: 1 run in 100,000.
- **Leading twice in one term.** After a handover timed out, the leader told its store to lead again. A batch that
  the store had given up was still in the pipeline, had the right term, and was proposed. A failed handover now ends
  in a new term.
- **An answer for an earlier start.** A follower's ask waited at a new leader while the follower restarted. The
  answer went to the new start, whose tickets begin again at 1, and a delayed copy of it served a stale read. This
  was 1 run in the 150,000 that followed the first clean 100,000, so more seeds are still worth running.
- **Three damaged nodes waited for each other.** A follower could be spared only while the leader was healthy, and
  the leader would hand over only to an undamaged follower.
- **Drain believed a dead node**, twice: first through the 500 ms in which it still looked healthy, then through a
  message that it had sent just before it died. Drain now needs the answer to a new round.
- **An observer called an older copy of its directory damaged**, when that had the same manifest, and again
  when it held the shown root only in records that a leader then replaced.

Reading the code again found two more. A leader whose disk hung *before* it proposed anything went on sending
heartbeats for ever, because slowness was judged only by comparing its disk with its followers'. And a node that
ran through a forced recovery could match the new leader's commit index against its own, different, entries.

## What the storms missed at first

With faults drawn independently, 600 storms did not catch a leader that vouches without being confirmed, though a
scripted story did at once. Losing a commit takes three things in a row, within a second: a node falls behind,
another forgets, and the third goes quiet. The storms now have that as one fault (an ambush), and also replay old
messages. Planting bugs is what showed the gap: before it, tens of thousands of clean runs said little about the
very rules that they were meant to test.
