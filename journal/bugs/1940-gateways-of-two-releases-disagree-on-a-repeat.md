# 1940. Across the upgrade, the repeat of a commit with a moved timer is still called another, at an old gateway or under an `id`

Status: open
Found by: the fixer of 1900

**How it shows.** The commit of [1900](1900-new-gateway-takes-a-saved-commit-for-another.md) is saved through an upgraded gateway, and its repeat at one of 0.6.0 gets 400. With `id` it has an identity in place of a key, is saved through 0.6.0, and is invalid at an upgraded gateway. By reading, `apply` does the same.

**Cause.** The two releases order its operations differently, so the digests differ.

**Not built.** An identity has no attempt that surely cannot run, and the old order must not: its timer falls on another key. A gateway of 0.6.0 could be served only if a record had the digest of the old order, but the record also has the places of operations, which the two would read differently.

**Test.** `wrong/gateways-of-two-releases-disagree-on-a-repeat`, and with `id`. Both are expected to fail.
