# The Python client

It is now a layer over the Rust client: see [One core](#one-core). The sections before that are about the client in pure Python that it replaced.

**One logic, two drivers.** Wrapping asyncio in a thread for the blocking form complicates Ctrl-C and forks, and the reverse
needs a thread for each call in flight. So each operation is a generator that yields calls and sleeps, and each form has
a driver of about 20 lines. Only the public signatures stand twice, because their types differ.

**Unary calls, and a name for each call in flight.** A store never runs a number below its client's highest, and unary
calls can overtake one another. The Rust client keeps one ordered stream for that. Here each call in flight borrows a
client name from a pool, which needs no stream, no background task and no resend queue. A name whose commit ended
*unknown* is never used again, so its receipt stays for whoever asks. One process made 6,800 commits a second from 100
tasks, on a busy machine. A stream was not built.

**Members, while idle.** At first nothing ran in the background, and a client that slept through the replacement of all three
nodes knew only dead addresses. No search can mend that, so a thread or a task now asks. It starts with the first request,
because gRPC must not be in use when a process forks.

**No generated code in the repository.** The build compiles the `.proto` files, so they cannot drift.

**A wrong guess.** The client took `invalid` to mean that no try of a commit could have been saved. A test that swaps
the node's directory for an older copy showed the node answering `invalid` to the retry of a commit that *had* been
saved, because the request's header no longer matched. The node now answers that as *unknown*.

**Planted bugs.** A new identity for each try fails six tests. A relay that ignores its inbox mark fails the delivery
test, though only through the feed: message ids hide a second delivery from the history and the counters.

## One process at the customer's rate

A chat server in one Python process got 6,400 sends a second, where the Rust client got 55,000. Nearly all of a send was its
gRPC call. `python/bench.py` sends a condition, a put, an append and a counter from many tasks, and waits for each.

| Design | Sends a second, 500 tasks | CPU µs a send |
|---|---|---|
| A call for each commit | 3,500 and 4,000 | 354 and 317 |
| One `CommitStream` call for the commits of a turn of the event loop, up to 128 | 21,300 | 52 |
| The same, filling messages in place (three puts take 5 µs, not 10) | 23,400 | 47 |

Those are runs of 10 s on three copies, on a machine with twice as many busy threads as cores. A lone commit still goes as a unary call.

A group takes one client name and consecutive numbers, so the pool of names still works, and there is still no resend queue: a try
sends what is undecided. A stream that stays open would save a call's cost once in 128 commits, about 3 µs each, and need all of that.

We first asserted that a stream which ends without an error has decided every commit. It may not have: the node can read the end of
our requests before a commit turns out unknown.

**Binding the Rust client** with PyO3 was weighed, and not built. Retries and routing would be written once, about 550 lines fewer.
But building the commit, its future and its task's wake-up stay in Python, and each answer would cross from a Tokio thread to the event
loop. The wheel would be one for each platform, `pip install` from source would need Rust, and a Tokio runtime does not survive `fork`.
The pure client also checks that the manual's steps for other languages are enough.

## One core

That estimate of 550 lines was wrong. After a round of fixes, about 1,650 of 2,700 repeated the Rust client under other rules, and some bugs were grpcio's own (156, 547). So the binding was built after all.
`shardroot_client::hosted` has what any language needs: a thread, commits whose callers may leave, and errors sorted for a caller. `python/native` only converts values.

| How a caller waits | Trouble |
|---|---|
| In Rust, without the GIL | Ctrl-C needs polling, and gevent stops |
| Rust's thread calls into Python, as with `pyo3-async-runtimes` | It needs the GIL for each answer, also while the interpreter exits. Its one runtime does not survive a fork |
| A pipe for each call | 2,000 greenlets would need 4,000 descriptors |
| One queue and one pipe for each client, read by the event loop or by one Python thread | Chosen at first. That thread hung five kinds of program, so blocking callers now wait for themselves: see bug 554 |

Only the last was built. A child of a fork shares its parent's `epoll` set, so it leaks the inherited core and starts its own.

| One lone node and the client on the same three cores of a busy machine, two runs each | Pure Python | On the Rust client |
|---|---|---|
| `bench.py`: sends a second | 30,300 and 27,800 | 47,500 and 48,800 |
| Their p99, ms | 27 and 28 | 15 and 14 |
| One blocking `get`, median µs | 335 and 423 | 325 and 238 |
| One blocking `commit`, median µs | 1,195 and 1,180 | 768 and 815 |

With three copies on six cores and tmpfs, a 1 ms sync, and the client on two others, `bench.py` sent 66,500, 64,700 and 60,000 a second at p99s of 11.1, 11.9 and 13.8 ms.
Between those runs, the client from before quicker checks of arguments, `appended` and letters sent 49,000, 62,400 and 60,100 at 17.1, 12.8 and 12.2. So together they gain
nothing that shows. The checks and one coroutine less had by themselves cut 26.5 and 25.5 µs a send to 21.9 and 20.4, on a busier machine.

**A wrong guess.** One ordered stream seemed to give Python's order for nothing. But `Unknown` hands an identity out, and another client can run that commit while an earlier one is still undecided.
`test_order.py` found it on both of its seeds. So a commit is now first sent only once those that were given up before it began are decided. The lane also takes a new name when it hands an identity out, which keeps that receipt.

**What the old tests found in the Rust client.** It never connected over a round trip of 2 s. It stayed for good on a stream that a proxy had lost. It remembered a denial that was over, and gave up on a garbled answer. While streams kept ending within 25 ms, a timeout of 2 s took a minute. All five are mended.

**What it costs.** A wheel for each platform, Rust to install from source, and no Windows. Commits share a stream, so a slow one holds up those behind it, and a lost stream is left only when a request has run out of time.
The test of order runs on real processes, with some thousand commits where the model had tens of thousands.
