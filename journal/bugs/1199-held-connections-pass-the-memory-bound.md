# 1199. Thousands of connections that are held back take a node past its memory bound

Status: open
Found by: the fixer of bug 1096, who measured an exception in the manual

**Promise.** P58: a node stays within `--memory` plus 128 MiB. The manual excepts these buffers.

**How it shows.** 4,000 connections, of two streams each, send commits of 8 kB as fast as flow control allows. On `--memory 16MiB` the node had 89 MiB before the commits,
and then 514 and 546 in two runs. It took 176 when only 20 of them sent, and 81 with only 20 open.

**Cause,** by reading. The windows shrink as connections multiply (`net/caller.rs`), but never below 64 KiB, which is where HTTP/2 starts them: 250 MiB for 4,000.
Each stream also holds the message that waits for its turn, and an idle connection takes about 20 KiB. Nothing ties the limit of 20,000 connections to the budget.

**No fix was tried.** The plain one admits only as many connections as the budget has room for. That would refuse idle clients which a node serves today, so it needs a rule for whom to turn away.
Another is to stop reading a held connection's socket, which also holds up its reads and pings.

**Looked at again with [direct calls](../network/direct-calls.md), and still no fix was built.** Smaller windows cannot be one. 4,000 of the project's clients that were *not* held back, at 1,500 commits a second in all,
took a node with `--memory 16MiB` to 232 MiB, and to 235 without direct calls. Ten took it to 61. So a connection in use costs 45 KiB, and 4,000 pass the bound before a byte waits.
By reading, h2 has 28 KiB of that in buffers whose sizes it fixes. To leave sockets unread would also keep a light caller behind the heavy ones, which shares promise against.
A fix needs both of these:

- A connection that has no gRPC call open must hold no h2. A direct one could drop it, and start it anew at both ends.
- Windows must start at a few KiB, and grow from a room that all connections share. Direct calls could do that. h2 has no way to widen one stream's window, so plain callers need another library.

[Room before bytes](../storage/room.md) does not reach this: the script still took 591 MiB. The 136 MiB for messages that are being received do not follow the budget either, and alone can pass the bound of a small one.

Expected to fail: promise/held-connections-pass-the-memory-bound
