# Finding a silent node behind a proxy

## The problem

A client judged a node by its connection: by pongs, and by any byte. A proxy that speaks HTTP/2 makes both by itself, so a paused node looked alive for ever (bugs [1976](../bugs/1976-feed-behind-a-proxy-waits-for-ever-for-a-silent-node.md)
and [1977](../bugs/1977-stale-reads-behind-a-proxy-never-leave-a-silent-node.md)). A connection to a node itself must send no more than before, since a thousand clients have 300 each.

## Options

Only the chosen ones were built. The others were weighed by reading.

| Question | Option | Verdict |
|---|---|---|
| Where | A limit of silence in each kind of call | Five places, and the next kind would be forgotten. A narrow feed is rightly silent |
| | **In the connection** | Its calls fail as they do when a ping is lost, which every caller already handles |
| Who is at the other end | Whoever does not agree to direct calls is a proxy | Feeds' and dumps' connections would have to ask for those, at a copy of each byte. Nodes of 0.6.0 would count as proxies, and be asked more in mid-upgrade |
| | **Its first frame is `HELLO`, or has a node's settings** | Those four settings and their ratio are the same in 0.6.0. A node that is taken for a proxy costs only questions |
| Where to ask | On the silent connection | Sixteen feeds may have all of its calls, and a dump's connection outlives its channel |
| | **On another, which all of a client's lines to that address share** | Twenty silent lines ask at most once a second together. Pings still test each connection |
| What counts | Any `DATA` frame | A proxy's page for a 503 is one |
| | **`DATA` of a body that begins as gRPC's** | |

## Left as it is

- A proxy that spreads one address over several nodes may take the question to another node than the call. Each node needs an address of its own.
- Nodes still judge each other by pings, so such a proxy must not stand between them.
