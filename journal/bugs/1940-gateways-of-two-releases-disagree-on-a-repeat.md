# 1940. Across the upgrade, the repeat of a commit with a moved timer is still called another, at an old gateway or under an `id`

Status: partly fixed
Found by: the fixer of 1900

**How it shows.** The commit of [1900](1900-new-gateway-takes-a-saved-commit-for-another.md) is saved through an upgraded gateway, and its repeat at one of 0.6.0 gets 400. With `id` it has an identity in place of a key, is saved through 0.6.0, and is invalid at an upgraded gateway. By reading, `apply` does the same.

**Cause.** The two releases order its operations differently, so the digests differ.

**Fixed** for a commit that 0.6.0 saved under an identity. If it ends as invalid, an upgraded gateway or `apply` asks again in the old order, with a `born` of 0. No store has had that one, so it is only looked up. An earlier note here said that there is no such attempt, which was wrong.
That costs a second parse for a commit with an `id` and a timer before another operation. If such a commit is invalid for another reason, the look-up uses its number up.

**What is left** is the other way: a commit that this release saved, repeated at a gateway of 0.6.0. Beside nodes of 0.6.0 only the saved record could help. But those nodes give it the digest of what ran, and call any other digest invalid.
Upgraded nodes could keep a second digest, which ignores the timers' places, and answer *unknown*. That changes records and receipts, and was not built.

**Test.** `wrong/gateways-of-two-releases-disagree-on-a-repeat`, which is expected to fail. With `id`, and with `id apply`, it is a script in CI.
