# 208. A commit that was sent afresh landed behind its client's later one

Status: fixed
Found by: the tester of the clients' fixes

**How it showed.** Both got receipts, and the key held the earlier value. The first fix of 194 caused it.

**Cause.** *Forgotten* does not end a stream, so the commits behind it had run by the time that it was sent again.

**Fix.** It is sent again only if nothing later has been sent, and is otherwise refused, which is true. That is now rare: the client's `Locate` each
second keeps `since` fresh.

**Test.** `a_commit_of_a_forgotten_client_does_not_land_behind_a_later_one` read the earlier value without the fix. The finder's script exits 0.

**Cost.** An idle client now also refuses a store that has lost other clients' commits.
