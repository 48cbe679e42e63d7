# 700. A proxy's `PERMISSION_DENIED` makes the clients call a saved commit invalid

Status: fixed
Found by: a tester of the fix of 549

**How it shows.** A proxy passes an `add` on, and ends the stream as `PERMISSION_DENIED` in place of the answer. `apply` prints `invalid`, and the counter is 1. A caller who sends it
again counts twice. With `UNAUTHENTICATED` it prints `unknown`. The manual says that without the trailer `shardroot-error` an outcome is unknown.

**Cause.** The fix of 549 still takes that one status for the node's word, with no trailer. A node could mark its own denial as it does a wrong header.

**Fix.** The node marks its own denial with that trailer, and the clients believe no status without it.

**Test.** `wrong/a-proxys-denial-calls-a-saved-commit-invalid`
