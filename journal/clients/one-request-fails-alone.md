# One request fails alone

**The problem.** A client's callers share one stream for each partition, and a gateway's callers are all tenants. A node judges some things by the message: its bytes, its parts and its grants. It can refuse a message only by ending the stream, and the client then fails its whole window. Bugs 1730, 1731, 1762 and 1828 were four ways there.

**Options.**

| | Why not, or why |
|---|---|
| The node answers each request of such a message | It would have to read and split a message that it refuses for its size. 0.6.0's nodes would still end the stream |
| After an invalid stream, the client sends its window again one by one | It also covers a proxy with lower limits. But each bad request then costs every neighbour a new stream and a slow turn, and one caller can do that without end |
| The client estimates sizes better | That was the old way. Its estimate left out lanes, and a node counts four parts for a letter with a lane |
| **The client runs the node's checks on the encoded request** | Nothing is sent, so nothing is shared. It cannot drift, since there is one function |

`check_alone` in the wire crate adds the most that a batch puts around one request, 1 KiB and 8 parts. A batch of several has at most 256 KiB by their costs, and no cost is now below the encoded size. A part takes two bytes, so such a batch is within both limits.

**What is left.** A proxy that refuses smaller messages than a node does still fails the whole window.

**What it cost.** Release builds of 0.6.0 and of these fixes took turns, three runs each, through a gateway to a lone node. Other work kept the machine's load near 80, so the runs differ more than the builds. This is processor time for each request:

| | Gateway, 0.6.0 | Gateway, now | Node, 0.6.0 | Node, now |
|---|---|---|---|---|
| A put of 1 kB, µs | 110 to 154 | 137 to 146 | 228 to 260 | 263 to 302 |
| A get, µs | 55 to 85 | 52 to 124 | 31 to 41 | 13 to 55 |
| A commit of 5,000 puts, ms | 16 to 21 | 18 to 21 | 11 to 28 | 7 to 12 |
| A snapshot of 100 MB, ms | 198 to 248 | 216 to 299 | 440 to 541 | 354 to 547 |

The node's puts are the one row with no overlap. That build also had the fixes of holds and retries, so it wants a run on a quiet machine.
