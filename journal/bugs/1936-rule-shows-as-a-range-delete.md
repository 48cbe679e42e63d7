# 1936. A rule's deletes show in feeds as a range delete

Status: fixed
Found by: CI

**How it showed.** `testing/tenants` found a `delete_range` in a feed that nobody had sent, just after a move's seal.

**Cause.** The fix of 1838 carried out the pool's rule for a lane as a range with `before_seq`. The manual says that a rule shows as `expire`. No release had it.

**Fix.** It commits an `expire` for each lane.

**Test.** `testing/tenants`, unchanged. It meets this only when a rule falls due beside a seal.

**Cost.** Each such lane leaves a floor until its next merge, as in bug 1871.
