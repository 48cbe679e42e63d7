# 1125. Another pool calls a saved commit refused (1081 by another way in; minor)

Status: open
Found by: the tester of the fixes of identities

**Promise.** clients.md: "any other store answers unknown".
**Trigger.** A bare identity's commit is saved. Its retry is Unknown, since the pool is down. `error.identity` is looked up in another pool: Refused.
**Seen.** 3 of 3; `control` holds.
**Cause.** `router.rs::unsent` hands out `born` 0 and no `home`, and `doubting_other_clusters` runs only with a `home`. This client never reached a node, so it cannot name one; it could doubt a refusal of such an identity.

Expected to fail: wrong/other-pool-refuses-an-unsent-retry
