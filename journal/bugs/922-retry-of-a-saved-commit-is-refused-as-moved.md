# 922. Retry of a saved commit is refused as moved

Status: open
Found by: the tester of the clients

**Promises:** P15, P189.

**Trigger:** a gRPC caller's commit, with its own identity and no `born`, is saved. The answer is lost, the group moves, and the caller retries at the same node. That is plain use.

**Seen (3 of 3):** the trailers are `shardroot-error: refused` and `shardroot-cause: moved`, though the commit is applied. The protocol defines refused as "not applied and never will be". The table in `api.md` lacks `moved`, and its other refusals with a cause say to use a new number, which would apply it twice. Only a later paragraph says to resend. The project's own clients do resend.

**Control:** with no move it gets its receipt.

**Cause:** with no seat, `Translator::commit` in `groups/src/request.rs` drops the identity, so the node refuses without judging it.

**The finder's proposal:** answer `unknown`, with the cause `moved`, for such identities. Add that row to the table, and teach `Router::committed`.

**Elsewhere:** `CommitStream`'s verdicts.

Expected to fail: wrong/retry-of-a-saved-commit-is-refused-as-moved
