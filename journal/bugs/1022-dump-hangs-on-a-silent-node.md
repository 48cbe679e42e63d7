# 1022. A dump hangs on a silent node

Status: open
Found by: the tester of the fixes of epochs

**Promise:** a paused or cut-off node costs only time (P59). I found no promise about a dump's timeout.

**Trigger:** the node is paused during `dump --addr`, plain or with `--group`.

**Seen:** with `--timeout 3s` it still runs after 25 to 30 s: plain 3 of 3, group 2 of 2. 0.4.0 does the same.

**Control:** the node is killed, and the dump exits 1.

**Cause:** see `silent-node-stalls-a-feeds-snapshot.md`.

Expected to fail: stuck/dump-hangs-on-a-silent-node
