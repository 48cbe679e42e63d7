# 957. Idle client is stranded by a retirement

Status: open
Found by: the tester of the clients

**Promise:** P42.

**Trigger:** a client is given one partition's three nodes, and uses only groups there, as one tenant's program does. That partition is retired while the client is idle, which by default takes over an hour. There is no fault.

**Seen (3 of 3):** once those nodes have exited, every commit fails with "no partition served this group", in a healthy pool. A client whose first request was slow may escape.

**Control:** clients that were also given another partition's node go on.

**Cause:** `Route::refresh_members` in `client/src/route.rs` polls only its own partition's members. It fetches the map only if none of them serves. A retiring partition serves until it exits, so the client never learns another address.

**The finder's proposal:** fetch the map at the start, and whenever `Locate` shows a newer version.

**Elsewhere:** by reading, any client whose map predates all the partitions that remain. `hints` in `groups/seeker.rs` asks only the first addresses.

Expected to fail: stuck/idle-client-is-stranded-by-a-retirement
