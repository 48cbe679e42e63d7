# The Python client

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
