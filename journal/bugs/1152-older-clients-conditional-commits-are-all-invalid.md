# 1152. Older clients conditional commits are all invalid

Status: open
Found by: the tester of upgrades and alerts

**Promise.** P346, and step 5 of operations.md: "Upgrade clients last, unless the changelog says otherwise". The changelog only says that a commit *with your own identity* needs `born`.

**Trigger.** Plain use, no fault. Upgrade a node. A client of 0.1.0, 0.2.0 or 0.3.0 then sends any commit with a condition or `skip_unchanged`, and no identity of the caller's.

**Seen.** Each is `invalid`: "an identity needs `born` ...". So every compare-and-set of an application stops at the nodes' upgrade, until its client is replaced. 3 of 3 runs with 0.3.0's `apply`, and once each with those of 0.1.0 and 0.2.0. The control (0.4.0's client) holds.
Also seen with those three: an `add` that meets no number is `unknown`, and no longer a conflict. Their Python clients were not run.
The other order works: this build's `apply` gave the right answers against nodes of all four releases.

**Cause.** Those clients make an identity for each commit, with no `born`. `mark_identity` (crates/server/src/service/commits.rs) exempts only `Agent::EarlierOwn` *in a group*. It is the rest of 1033, brought in by the fix of 901.

Expected to fail: stuck/older-clients-conditional-commits-are-all-invalid
