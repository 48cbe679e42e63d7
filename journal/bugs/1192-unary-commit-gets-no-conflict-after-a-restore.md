# 1192. The rest of 1135: `Store.Commit` with no `fence` gets no conflict in a restored group (minor)

Status: open
Found by: the tester of the fixes of identities

**Promise.** clients.md: an unsaved commit with letters is unknown "unless its `born` is still the group's".
**Trigger.** A restored group. A gRPC caller sends a fresh `group_born`, a letter and a failing condition, and leaves out the optional `CommitRequest.fence`.
**Seen.** `Unavailable: forgotten ... its letters may have arrived`, also for the repeat. 2 of 2. The control gives `Aborted`. It needs `grpcurl`.
**Cause.** `proven` compares `born` with the fence that the *request* named, and not with the store's.

Expected to fail: promise/unary-commit-gets-no-conflict-after-a-restore
