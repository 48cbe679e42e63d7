# 983. Append ignores its own commits deletes

Status: open
Found by: the tester of the read path

**Promise:** P98, "Operations apply in order", and commit.proto: the `seq`, "or one more than the highest number there". Minor: nothing is lost, and P24 holds.

**Trigger:** a key is numbered above `seq`, as after a load. One commit deletes it, then appends to its prefix. No fault is needed.

**Seen,** in 3 of 3 runs: commit 2 empties the prefix, and its append gets 5001, not 2. If the deleted number is twenty nines, the commit is a conflict.

**Control:** with the delete in its own commit, each append gets its `seq` (3 of 3).

**Cause:** `Resolving::take` in `crates/store/src/pipeline/resolve.rs`. `earlier.last_number` reads the state before the commit, and `numbers` only rises. Neither asks `OwnWrites`, as `add` does.

**The finder's proposal:** pass over keys that the entry has deleted. Or state the present rule in commit.proto.

**Elsewhere:** `delete` and `expire` take the same path, and so may letters.

Expected to fail: promise/append-ignores-its-own-commits-deletes
