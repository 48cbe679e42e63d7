# 1116. A commit turned away for its name applies behind a later one (new with the fix of 201; reopens 903)

Status: open
Found by: the tester of the fixes of identities

**Promise.** clients.md: "A commit that ended as unknown ... never applies behind a later one of the same client"; the identity in `Unknown` "only finds out".
**Trigger.** A moved-in tenant's 570,000 client names fill the traces' share of `--memory 32MiB`. A neighbour's commit under `group.identity("api-7", 1)` is Unknown. The same client saves "later".
The operator moves the noisy tenant away. Finding out with `error.identity` now runs the commit, and the key holds "earlier". No fault is needed.
**Seen.** Every run, see results; `control` (no move) holds.
**Cause.** `round.rs::judge`: `is_a_name_too_many` answers Unknown(Forgotten) without using up the number or moving the fence. The client takes that as final, and hands out the current `born`. Traces are per copy, so room can return under the same fence and tenure.
Also seen here: one tenant's names shut every other tenant of the partition out of new names, `identity()`'s included.

Expected to fail: lose/name-too-many-passes-a-later-commit
