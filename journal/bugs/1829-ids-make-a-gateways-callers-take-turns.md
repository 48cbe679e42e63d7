# 1829. Commits with an `id` make all of a gateway's callers take turns

Status: open
Found by: the tester of the clients

**Trigger.** Plain use. 48 callers each send an `append` and an `add` under an `id` of their own, to different groups. Syncs take 20 ms. One more caller uses a key.

**How it showed.** 2 of 2. All together saved about 250 commits in 10 s, one at a time. The keyed caller's median wait was 2.3 s. Control, all with keys: 6,700 commits, and 0.07 s.

**Cause.** `traceless` in `Commits::may_send` (`crates/client/src/commits/mod.rs`) holds the partition's whole stream until another name's `add` is answered. That keeps one caller's order. The gateway's callers have none among them.

**Fix.** Not tried. Send the gateway's commits as independent ones, with a `Caller`, as the Python client does.

**Elsewhere.** `apply` with lines of several names. See also `stuck/one-callers-id-stops-a-gateways-healthy-partition`.

**Test.** `promise/ids-make-a-gateways-callers-take-turns`, which is expected to fail.
