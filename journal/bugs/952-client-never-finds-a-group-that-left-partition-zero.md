# 952. Client never finds a group that left partition zero

Status: open
Found by: the tester of the clients

**Promise:** P102.

**Trigger:** a group moves off partition 0, as balancing does. Partition 0 later goes down. The client was made before the move, and has not used that group since. This is plain use and one outage. A new client is hit too, if a node's ten-second-old hints predate the move.

**Seen (3 of 3):** eight commits in a row fail with "no partition served this group", while its healthy partition serves newer clients.

**Control:** the same with partition 1: the first commit is saved.

**Cause:** `Client::map` in `client/src/inspect.rs` asks only the client's own partition, which is 0. `Seeker::wanted` in `groups/seeker.rs` needs that map before it asks other partitions. It never fetches hints again while an old one stands.

**The finder's proposal:** take the map from any node that answers, or use `Known::map`, which the client already has.

**Elsewhere:** feeds (two other finds), and `partitions()`. `hints` asks only the first addresses.

Expected to fail: stuck/client-never-finds-a-group-that-left-partition-zero
