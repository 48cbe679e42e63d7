# Connections between nodes

**The problem.** Five outages (bugs 1340 to 1344) came from the ways in which nodes reached each other. There were two caches of channels, and four ways to dial beside those. Each had its own limits, and most never asked who had answered.

**The choice.** One type, `Peers`, makes every connection.

| Question | Chosen | Also weighed |
|---|---|---|
| Who answered? | `Locate` on each new connection. The channel cannot dial again, so the answer holds for all its calls | The meant name in a header of each call. Release 0.5.0 would ignore it, so there would be two mechanisms. `Describe` touches the disk, which may hang |
| Replication's links too? | No: their hello names the seat | It would add a round trip to an election, and a lone node that was outgrown learns that from a link meant for another name |
| Slow lookups | Each connection asks again, and after 250 ms uses the last answer | Only starting the limit after the lookup. A name server that is dead for 70 s would still end a lease. Only keeping the connection to the catalogue fails at its next restart |
| A name that moves while its connection works | A name in use is looked up every 10 s, in the background | Closing each connection after a minute. A controller would make 15 handshakes a second for 900 nodes |
| A silent link for entries | The leader's own rule alone | Pings time out behind the entries on a slow network. `TCP_USER_TIMEOUT` beneath that rule ended links that were only slow (1482) |
| The node itself | A pipe in memory to its own services | A branch in each loop over members, which the next loop would forget |

**A wrong guess.** A limit on connecting made the first script of 1340 pass, so that seemed to be all. Its kill still closed the connections. With a true power cut the follower took 18 s, which was TCP's new limit at work.
The leader's rule should have acted after 1.25 s, and never did for a follower that had restarted.

**What it costs.** Replication's messages take the same path as before, once connected. Gossip now leaves its connection open for 10 to 20 s, so a node has one or two more.
A node of 0.5.0 that is over its limit of connections refuses `Locate` until it has had a peer's call, so it is sent one first.
