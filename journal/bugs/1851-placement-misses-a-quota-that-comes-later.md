# 1851. Placement starts under a quota that came after the node's start

Status: open
Found by: a tester of 0.6.0

**Trigger.** An idle node on two cores gets a quota of 1.5, as from a pod's resize or `systemctl set-property`. Load then comes. The script mocks the control group's files, so nothing is throttled.

**How it showed.** 2 of 2: it confines its threads. With the quota there from the start, it does not. The cost in latency was not measured.

**Cause.** `watch` in `crates/server/src/placement.rs` compares its cores with `cores()`, whose first answer stands.

**Fix.** Not tried. Read the quota in each busy spell, or stop when `nr_throttled` rises.

**Elsewhere.** `CORES` in `crates/server/src/cluster/power.rs`. `times_throttled` in `core_watch.rs` reads only version 2, and only the node's own group, so it misses a pod's or a slice's quota.

**Test.** `promise/placement-misses-a-quota-that-comes-later`, which is expected to fail.
