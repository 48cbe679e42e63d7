# 925. Saved commit is called refused after its group left

Status: open
Found by: the tester of the clients

**Promises:** P333, P15, P19.

**Trigger:** a group's commit ends as `Unknown`, and is saved. The group moves. Its former partition is then recreated from an earlier backup. The group loses nothing. Each step is ordinary; together they are rare.

**Seen (3 of 3):** `commit(commit, error.identity)` raises `Refused` ("moved"), though the counter has its 100. The manual then says to send a new commit, which pays twice.

**Control:** with no recreation it gets the receipt.

**Cause:** a client's own identities stay in their store (`Scope::STAYS`, in `groups/src/request.rs`). `pin` and `look_up` in `client/src/groups/router.rs` record a partition and a tenure, but no epoch. The new epoch has no receipt, and `Round::judge` takes that for proof.

**The finder's proposal:** put the store's id and epoch in the pinned name, and answer *unknown* if they differ and no receipt is found. Better, move these receipts with the group.

**Elsewhere:** forced recoveries, and `cluster restore`, whose partitions return to different moments.

Expected to fail: wrong/saved-commit-is-called-refused-after-its-group-left
