# 957. An idle client is stranded by a retirement

Status: fixed
Found by: the tester of the clients

**How it showed.** A client knew only one partition's nodes. Once that was retired, its commits failed in a healthy pool.

**Cause.** It fetched the map only when none of its members served, and a retiring partition serves until it exits.

**Fix.** The poll of the members also fetches the map, at once and then every 30 s.

**Test.** `stuck/idle-client-is-stranded-by-a-retirement` and its control hold.

**Cost.** One more call for each client every 30 s.
