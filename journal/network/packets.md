# Counting a batch's packets

On separate one-core machines the leader's network thread and its network's tunnel took a third of the core, and a packet cost tens of
microseconds. So we counted what the network thread does, with `perf record -e net:net_dev_queue -e raw_syscalls:sys_enter`.

The counts are for a second of the standard load at 25,000/s, with copies pinned to one core each: about 450 batches. They are single runs of 5 s, and the
later build has other work in it too, which changes the CPU but not the packets.

| | Before (`43ca8db`) | After |
|---|---|---|
| Packets that the leader sends, with one client | 3,350 | 2,090 |
| The same with four | 6,770 | 4,780 |
| Packets that a follower sends | 940 | 590 |
| A follower's calls of `epoll_wait` | 1,250 | 860 |
| The leader's µs a commit, with one client and with four | 26.6, 31.1 | 23.9, 27.7 |
| The median, ms | 4.9, 5.2 | 5.4, 5.4 |

## What went

- **A message for each commit index.** `skip_bcast_commit` was set, and had never had an effect. Raft ignores it while a membership change
  is pending, and a new leader takes one to be until its entries are applied, which we never report. So a follower got two messages a batch.
- **Most bare acknowledgements between nodes.** Links went one way, so a receipt took another connection than its entries, and TCP had to acknowledge both by itself.
  Answers now go back the way that their question came. A follower's bare acknowledgements fell from 420 a second to 100, half of that by the first change.
- **Clients' messages.** A lane sent when an eighth of its requests had gathered, and also at each answer and each millisecond. The timer now starts
  again with each message and grows with the wait, and answers end a gathering only on a quiet stream.
- **An allocation for each commit.** On the machines the allocator was 4.6% of the leader, and decoding 3.0%. A message's commits are now decoded
  over one another. That took 1 to 3 µs off the leader in two pinned pairs of runs, and was within the machines' noise.

## Where a commit's time goes

Separate 4-core machines, 2 ms apart, at 25,000/s from one client that kept four messages in flight. One run of 12 s:

| | ms |
|---|---|
| A follower, from an entry's arrival until it is durable (median) | 2.2 |
| The leader, from sending it to the first receipt (median) | 4.7 |
| The leader, from a message to its last answer (mean) | 5.3 |
| The caller (median) | 10.0 |

So a round trip between busy nodes takes 2.5 ms, and with two of those and a follower's 2.2 the floor is over 7, where we had hoped for 6.
The rest, about 2 ms, is in the client. Four messages had saved 5% of a pinned one-core leader against six, which is not worth that. A lane keeps eight,
and sends once 24 commits wait. On those machines that took the median from 10.2 ms to 9.0, and the p99 from 13.5 to 11.1–11.5, for 15% more CPU on the nodes.

## What lost

- **A decoder of our own for puts** took 385 to 404 ns a commit, against 463 to 537. That is 0.1 µs of 25.
- **A plain framed link** was not built. All of HTTP/2, for clients and peers, is 1.5 to 2.3% of a leader.
- **Fewer bytes.** A standard commit has about 434 of keys and values, and 494 in a batch. A client's name is 26 of a request's 510, but an older node
  would not understand a request without it.
- **Other rules for cutting batches,** on one-core machines at 6,000/s. With at most one, two, three and five batches under way the medians were 15.7–16.1, 13.5–13.7,
  13.2–14.5 and 12.2 ms. Later, three and five gave 11.0–11.2 and 10.1–10.6. Five makes up to 20% more batches, which such a leader cannot afford at its full load, so three stays.

The leader's 15 µs a commit is missed. At its peak, with batches of thousands and on a memory file system, it takes 9.5: the rest is what a batch costs whatever its size, most of it in the store.
