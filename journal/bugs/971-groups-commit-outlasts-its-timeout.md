# 971. Groups commit outlasts its timeout

Status: open
Found by: the tester of the clients

**Promise:** P328.

**Trigger:** a group's request waits to find its partition, as during a pause, an election or a sealed move, and then meets a slow node.

**Seen (3 of 3):** a Python commit with `timeout=2` took 3.6 s.

**Control:** with no wait for the route, 2.0 s.

**Cause:** `Seeker::wanted` counts from the request's `submitted`, but `Lane::push` in `client/src/lane/mod.rs` starts a whole new timeout whenever `Router::send` hands it over. So a request can take twice its timeout.

**The finder's proposal:** give each request one deadline, and pass it to the lane.

**Elsewhere:** groups' reads take the same path. `GroupReader::call` (dumps, `seq_older_than`) has no overall deadline. `Hosted::run` adds a read of partition 0 after `Failed`.

Expected to fail: promise/groups-commit-outlasts-its-timeout
