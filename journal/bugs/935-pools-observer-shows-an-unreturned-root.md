# 935. Pools observer shows an unreturned root

Status: open
Found by: the tester of stated limits

**Promise:** P4, P45.

**Trigger:** any expiry or letter in a pool. Plain use.

**Seen:** 3 of 3, and 2 of 2 with `letter`. The only client's last root has seq 4, or 3. The observer shows seq 5, as fresh. That root is saved, but no receipt has it.

**Control:** holds with neither.

**Cause:** `commit` in crates/groups/src/host.rs uses `commit_async`, which counts as a return.

**The finder's proposal:** use `Store::forward` and report no delivery. Do the same for `take_over`, and for such commits that come from other partitions. A quiet pool's observers are then stale after each letter, until a client commits. So settle K65 with it.

**Elsewhere:** moves, splits, founding and reconciling.

Expected to fail: wrong/pools-observer-shows-an-unreturned-root
