# 1851. Placement starts under a quota that came after the node's start

Status: fixed
Found by: a tester of 0.6.0

**Trigger.** An idle node on two cores gets a quota of 1.5, as from a pod's resize or `systemctl set-property`. Load then comes. The script mocks the control group's files, so nothing is throttled.

**How it showed.** 2 of 2: it confines its threads. With the quota there from the start, it does not. The cost in latency was not measured.

**Cause.** `watch` in `crates/server/src/placement.rs` compares its cores with `cores()`, whose first answer stands.

**Fix.** `Quotas` in `placement/machine.rs` reads the quota in each busy spell, from both versions of control groups and from the groups above the node's. It also sees a quota of under one core on one core, which `cores()` rounds up.

**Elsewhere.** A node's power used a count of cores that was taken once, on a thread that placement may have confined to one. `times_throttled` read only version 2, and only the node's own group. Both now use `Quotas`.

**Cost.** A few small files are read twice a second while a node is busy, and seven times a second while a leader is examined. The number of threads still follows the quota at the start.

**Test.** `a_quota_counts_from_when_it_is_set_in_any_group_of_either_version`, and the script `promise/placement-misses-a-quota-that-comes-later`, which needs four quiet cores.
The machine was too busy for placement to start, so the script was run with the node's own cores mocked in `/proc/stat` too. It showed the fault before the change, and held after.
