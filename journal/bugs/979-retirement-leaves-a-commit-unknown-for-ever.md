# 979. Retirement leaves a commit unknown for ever

Status: open
Found by: the tester of the clients

**Promises:** P333, and P119 ("a move keeps receipts").

**Trigger:** a group's commit ends as `Unknown`, and is saved. Its partition is retired before the caller asks again. No fault is needed but the timeout. With default settings the caller must wait over an hour.

**Seen (3 of 3):** `commit(commit, error.identity)` on a new client raises `Unknown`: "moved: that partition has been retired: name a group, or another partition". No retry can ever find out, and the advice is wrong, since a group was named.

**Control:** after a plain move it gets the receipt.

**Cause:** `Translator::commit` in `groups/src/request.rs` gives identities with `born` the scope `STAYS`, so no move hands them over. `Router::look_up` in `client/src/groups/router.rs` asks only the pinned partition.

**The finder's proposal:** hand these receipts over with the group, for lookups only, and let `look_up` follow the group. At least say `forgotten`, and state the limit.

**Elsewhere:** `wrong/saved-commit-is-called-refused-after-its-group-left` has the same root.

Expected to fail: promise/retirement-leaves-a-commit-unknown-for-ever
