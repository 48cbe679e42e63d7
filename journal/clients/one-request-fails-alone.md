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
