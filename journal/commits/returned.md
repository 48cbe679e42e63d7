# When a root counts as returned

## The problem

Observers may show only roots that a commit returned. Release 0.1.0 told them as soon as the commit's callback had run.
For a library that is right. In a server the callback only queues the reply, and a node that is killed takes its queue
with it. The simulation could not see this, since it has no sockets.

There was a second way in. `compact`, dumps, proofs and feeds each made an empty commit inside the node, to bring observers
up to date. After a crash that revealed a saved root which no caller had ever been given.

## Options

The first three were reasoned through, and only the last was built.

| Option | Why not |
|---|---|
| Call a queued reply returned | It mends the sentence, and the auditor still holds a root that no client has |
| Release when HTTP/2 takes the message | It can still wait for flow control, in HTTP/2's buffer or in TLS's, for as long as the caller likes |
| Release when the client acknowledges | It needs a new message from every client, generated ones too. And a client that dies first holds a root that observers never get |
| **Release after the flush that follows the reply's last byte** | Chosen |

## The design

HTTP/2 consumes a reply's bytes only as it encodes them, and flushes only with its own buffer empty. So the body's chunk
notes when it is used up, and the next flush that ends reports its root (`net/outgoing.rs`). Nothing waits for a delivery:
a root whose reply is lost is passed by the next one that is written.

That opens a gap the other way. Between the write and its report a caller holds a root that the store has not heard of.
So a write is entered before it begins, and observers are not told that they are current past the start of the oldest one.
A full socket ends the entry, so that a caller who does not read cannot make observers stale.

Followers needed no rule of their own, since they release only what the leader says was returned.
`crates/cli/tests/cli/returned.rs` holds a reply back by flow control, and finds all three copies' observers fresh at the root before it.

Dumps, proofs and feeds over the network are reads, so they now show what is saved and return nothing. Compaction can drop only
what observers no longer need, so it does need a returned root: `shardroot compact` makes the empty commit itself and prints that root.

## Measured

A lone node on tmpfs, with `apply --addr` streaming 200,000 puts and `observe --follow` beside it, on a busy machine. The node gets
SIGKILL after 100 to 250 ms, always in mid-stream. A kill counts if an observer, then or afterwards, shows a later `seq` than the client got.

| Build | Kills | With an observer ahead of the client |
|---|---|---|
| 0.1.0 | 120 | 50 |
| 8bea733, test profile | 120 | 0 |

The cost in CPU per commit was not measured. The network can still lose a written reply; a retry then returns the same root.
