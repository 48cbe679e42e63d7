# The path through the node: its memory and its cost

`cargo bench -p shardroot-server` measures each case against a node in its own process, with 1 ms added per fsync. The figures
here come from a 32-core machine that was busy with other work, so CPU and memory are more trustworthy than waits.

## Streams carry the load

A unary commit cost the node's network threads 32 µs, and one on a batched stream 1.4 µs. So the Rust client always uses
streams. Receipts that share a root travel as one group, and the store's callback appends to a list that the connection takes
whole, so a reply allocates nothing of its own and only the first of a burst wakes the connection.

I expected protobuf decoding to be the worst gap, and planned a hand-written decoder. At peak the whole network path was 1.4 µs
of the node's 11 to 14 µs per commit, so it was not worth writing.

## The worst gap: wake-ups at moderate rates

At 25,000 commits/s the same path cost 8 to 10 µs: the client sent each commit the moment that it came, so nearly every one paid
for its own system calls and wake-ups on both sides. Now, with 16 or more requests in flight, a lane gathers until the next answer
or the timer's next millisecond. A lone request never waits. Two alternating runs of each:

| | Send at once (`eb9ab72`) | Gather (`9258734`) |
|---|---|---|
| At 25,000/s: node's network threads, µs per commit | 9.4, 8.0 | 4.5, 4.6 |
| At 25,000/s: client process, µs per commit | 40.5, 41.4 | 17.1, 17.6 |
| At 25,000/s: p50, ms | 4.1, 4.0 | 5.3, 4.6 |
| Peak, commits/s | 241,000, 241,000 | 326,000, 432,000 |

It trades up to a millisecond for half the CPU. With 10,000 clients of two or three commits a second each there is nothing to
gather, and a commit costs 40 to 48 µs. [replication-speed.md](../replication/replication-speed.md) later won most of that millisecond back.

## Memory under overload

A limit on commits in flight is not enough, because the node holds bytes in four places before it takes a commit.

1. **Half-received messages.** gRPC gathers a whole message before the service sees it. The node now reads past a large
   message's length prefix only when it has room for all of it.
2. **Flow-control windows.** 2 MiB for each of 10,000 streams is 20 GiB, so a connection's window shrinks with the number open
   when it came. Peers keep the full window.
3. **Decoding.** An empty operation is 2 bytes on the wire and about 100 in memory, so a 40 MiB message could become 2 GB. A
   large message's parts are counted before it is decoded.
4. **tonic's buffers**, which I had not foreseen. Each stream keeps one for each direction, and it never shrinks. 500 clients
   sending 8 MiB commits took the node to 5,705 MiB (`6e6b9b7`). With a buffer for each message, which meant doing gRPC's framing
   for the two busy streams ourselves, the peak is 772 MiB (`eb9ab72`).

The first attempt to measure the fourth showed no gain (5,654 against 5,798 MiB): the store's own memory for the saved values hid
it. The case now sends commits that conflict, of which the store keeps nothing.

Large answers to unary reads have a limit too. Read streams got theirs later ([review.md](../testing/review.md)). Still open:
`Watch` and the client keep tonic's buffers.

## Three times the peak

Unary calls had no bound before the commit queue, so 10,000 connections could open ten million. At three times the peak of a
node on two cores, it took 3,207 to 3,530 MiB, and answered pings so late that clients hung up.

I expected an early refusal to mend that. But a refusal costs the one network thread a large part of what an answer does, and
it frees its caller to send the next. Single runs of 5 s on a busy machine, at 110,000 calls a second on 10,000 connections:

| Calls on a connection | Calls on the node | Saved a second | Peak MiB |
|---|---|---|---|
| 1,024 | 16,384, then refused | 4,500 | 1,399 |
| Down to 16 | 16,384, then refused | 7,700 | 1,012 |
| Down to 16 | No bound | 19,500 | 1,560 |
| Down to 8 | No bound | 15,200 | 1,096 |

So the excess is mostly left with its callers: down to 16 calls a connection, and 65,536 on the node. On a quiet machine, in
three alternating runs of 12 s, that took memory to 1,459–1,562 MiB. It did not mend the rate: 7,000, 11,300 and 9,300 a second
were saved within 10 s, against 2,900, 11,500 and 11,800 before, and a peak of about 41,000.

Still open: 10,000 streams share the node fairly, so under overload nearly all their commits are late. Serving the newest first,
or refusing a batch that has waited, would keep some quick. Both change what a bulk loader may rely on.

## Small commits beside large ones

Ten 8 MiB commits a second raise the p99 of 25,000 small ones a second to about 70 ms. The network's share of a large commit is
4 ms of 29 ms of CPU, and the small ones are on another connection, so I take the wait to be in the store, where batches are
saved in order. I did not confirm that with a profile.
