# 1052. `Unknown.identity` is refused though its letter arrived (the rest of 1031)

Status: open
Found by: the tester of the last record

**Promise.** clients.md:29: after a restore an unsaved commit with letters is unknown.
**Trigger.** A commit with a letter and a bare `Identity` times out, and is saved. Its sender is restored. The caller asks with `error.identity`.
**Seen.** `Refused` ("send it as a new commit"), 3 of 3; a fourth run missed the timeout, so the script now waits after SIGSTOP. Control (the client's own identity) is unknown, 4 of 4.
**Cause.** `router.rs::committed`: `bind_to_tenure` gives that identity a `born` but no `home` (seen: `home=None`), so `doubting_all_but` is skipped. The other arm calls `.at(Home::of(..))`.

Expected to fail: wrong/unknowns-own-identity-is-refused-though-its-letter-arrived
