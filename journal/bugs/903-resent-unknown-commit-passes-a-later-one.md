# 903. Resent unknown commit passes a later one

Status: open
Found by: the tester of stated limits

**Promise:** P182, P333.

**Trigger:** a commit with the caller's own identity ends as unknown, and the node restarts. The client commits again, and then finds out about the first, as python.md says.

**Seen:** 3 of 3. Finding out applies the first commit, over the same client's later value.

**Control:** holds with no restart.

**Cause:** crates/client/src/commits/mod.rs drops the waiting commit at a new fence (`is_fenced_off`). `error.identity` has no `born`, so the repeat is a first attempt.

**The finder's proposal:** put the first attempt's fence in `error.identity`, as for the client's own identities. For a caller that crashes, require `born`, as in 137. Nothing more is written. Such a repeat ends as `superseded`.

**Elsewhere:** groups, and the TypeScript client.

Expected to fail: lose/resent-unknown-commit-passes-a-later-one
