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

Expected to fail: promise/held-connections-pass-the-memory-bound
