# 1081. Another pool calls a group's saved commit refused

Status: open
Found by: the tester of the record

**Promise.** clients.md: an identity's `home` names the store that can judge it, "and any other store answers *unknown*". P15, P333. It is bug 934, in groups.

**Trigger.** No fault, and a slip: an identity from `group.identity()` is looked up through a client of another cluster, such as staging. Minor.

**Seen.** 3 of 3 runs; the control holds. The saved commit is `Refused`: "superseded ... send it as a new commit".
Seen once too: a client of another group, in another partition of the same pool, says the same.

**Cause.** `Router::commit` (crates/client/src/groups/router.rs) heeds `home` only if the commit has letters. `home` names no cluster, so it cannot tell a move from another pool.

Expected to fail: wrong/other-pool-calls-a-saved-commit-refused
