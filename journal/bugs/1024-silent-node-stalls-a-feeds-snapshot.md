# 1024. One silent node of three stalls a feed's snapshot, with no error

Status: open
Found by: the tester of the fixes of epochs

**Promises:** P192 (through failovers), P59, P198.

**Trigger:** the node that sends a snapshot is paused half way. A machine that loses power should look the same. The other two copies serve.

**Seen:** 429 of 3000 keys after 40 s, with a timeout of 5 s, and no error. A `get` works. A feed of the pool and one of a group: 1 of 1 each. On a lone partition `watch --groups --snapshot --no-follow --timeout 3s` still ran after 25 s (2 of 2), **where that of 0.4.0 exits 1** (3 of 3).

**Control:** the node is killed, and all keys come.

**Cause (by reading):** `Route::stream` dials a line for the dump, and drops it with the `Node` once the dump has opened. Hyper then takes the connection for idle (`ping.rs`: `strong_count <= 2`), and sends no keep-alive ping. Nothing else times a chunk. The fix of 954 also swallows every `Unavailable` while that dead dump is open.

**Proposal:** keep the `Line` with the stream, or `keep_alive_while_idle` on those lines. It would also mend `dump-hangs-on-a-silent-node` and `four-partitions-silent-in-their-dumps-hold-up-a-snapshot`.

Expected to fail: stuck/silent-node-stalls-a-feeds-snapshot
