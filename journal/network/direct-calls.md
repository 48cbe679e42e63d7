# Direct calls: the two hot streams pass HTTP/2's library by

## The problem

With 1,000 clients each message of `CommitStream` and `ReadStream` has one request. On a quiet machine h2, hyper and tonic took 12% of a follower's callers' threads and 20% of a client's network thread,
and their channels and tasks much of the 16% and 14% that tokio and futures had. A client's request crossed three tasks to reach the socket, and every message of h2's polled the whole connection.

The libraries also sent packets that no request needs. hyper pings each second while any stream is open, and at once when a call follows a pause. The node pinged each silent connection every 10 s.
So a client could not keep a stream to each of 300 partitions open: that would have been 900 segments a second.

## The options

Only the last was built. The others were counted.

| Option | Connections of a client, for 300 partitions of three | Why not |
|---|---|---|
| Tune h2 and tonic | 900 | They have no setting for the tasks and locks, and hyper's pings know nothing of answers |
| A connection for each stream, with TCP's own flow control | 2,100 | A failover costs each client a dial and a TLS handshake at the new leader. A ping cannot pass a stream that is held back. Behind a TCP balancer the second connection reaches another node |
| A second connection with a small multiplexer, offered in `Locate` | 1,800 | The same balancer. And `Locate` passes a proxy that the frames do not, so it needs a failed dial and a memory of that |
| An HTTP/2 of our own | 900 | HPACK, and every caller's quirks, for the sake of two calls |
| **Extension frames on the one connection** | 900 | |

HTTP/2 lets two ends agree on frames of their own, and settings go only one hop. So there is no fallback to time: a node of 0.6.0, one that went back and a proxy all answer with plain `SETTINGS`, and that connection uses gRPC.
Dials, descriptors, certificates, the count of received bytes and the limit on connections did not change. [The reference](../../docs/reference/direct-calls.md) has the frames.

On the node a direct call becomes the `Request` of its gRPC twin, so rights, shares, tasks, room and `top` have one copy. The price of one connection is windows of our own, and turns at the socket that are shared with h2.

Whoever sends writes to the socket itself, under the connection's lock. The connection thus knows when a reply's last byte has been flushed, and returns its root then, with none of the inference that h2 needs.

## What it gains by itself

These are from a shared machine of 32 cores with a load of 40 to 90, and builds with no LTO. Each build had a lone node on two cores and a generator on two others, and both builds ran at once on the same four. Times are µs for a request, in three runs.

| `customer` | The node's callers' thread, before | After | The client's network thread, before | After |
|---|---|---|---|---|
| 1,000 clients, 1,200 commits/s | 67, 56, 63 | 59, 52, 51 | 64, 54, 59 | 55, 47, 48 |
| 4 clients, 12,000 commits/s | 4.8, 5.2, 5.5 | 4.6, 4.9, 5.1 | 3.8, 3.7, 5.3 | 3.6, 3.2, 4.8 |

So it saves 8 to 19% at the node and 13 to 18% at the client, at a rate so low that most requests pay for a thread's wakeup. Four clients send a tenth more segments.

Runs in turn could not tell, since the machine moved every figure by a fifth. In those the second row first looked 20 to 50% worse, and so did threads that had not changed. 100,000 reads a second, and `big` at 5,000 commits, showed no difference beyond that noise.

With three copies, 1,000 clients and 12,000 commits a second, on one build of the node, a follower's callers took 30 and 31 µs with direct calls, and 32 and 37 with gRPC. The client's network thread took 51, and 68 towards the earlier node.

Shares of a profile move less than times do. With 1,000 clients and 3,000 commits a second:

| | Kernel | h2, hyper, tonic | Direct frames and `net` | tokio and futures | The rest |
|---|---|---|---|---|---|
| The node, before | 27% | 12% | 3% | 24% | 34% |
| After | 28% | 5% | 7% | 26% | 34% |
| The client, before | 32% | 20% | | 22% | 27% |
| After | 46% | 5% | 6% | 16% | 26% |

What is left of h2 there is likely the clients' polls of their members.

## Wrong guesses

- **That the transport was most of the 45%.** On the node it was about a quarter of it. The rest was the service's own tasks and combinators: see [turns-of-a-thread](../reads/turns-of-a-thread.md).
- **That one receive and one send cost 5 to 8 µs.** With a thousand cold sockets on loopback, and a client to wake, the floor takes about 20. The kernel now has 44% at both ends, and the frames 5 to 6%, so no transport over TCP can gain much more.
- **That any byte from the node may answer a ping.** It may on a direct connection, where `RESET` stops an upload. On a plain one, only the broken connection stops a message that is half sent, and a client that was patient there never got its next commit through. The test of slow uploads found it, once it ran both ways.
- **That the node's ping only frees memory.** It also bounds the age of a keyed try: [bug 1943](../bugs/1943-keyed-try-of-a-suspended-gateway-applies-late.md).
- **That a status is short.** One quoted 6 MiB, which no frame can hold: [bug 1944](../bugs/1944-one-long-store-id-crashes-a-node.md). The random frames of the tests never reached a service.

## What it costs

- A client at rest that dies without a word keeps its connection for four minutes, and not 50 s, unless it has sent idempotency keys.
- One connection's commits and reads that are ready together leave in two writes, where h2 made one.
- A stream that is opened on a line with no connection first makes a `Locate`, since only a connection can say which way it has.
- gRPC calls beside direct ones get a sixteenth of the window, and at least 64 KiB.
- A connection still has h2's buffers, which is part of [bug 1199](../bugs/1199-held-connections-pass-the-memory-bound.md).
