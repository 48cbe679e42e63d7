# 1776. One slow or full follower stops its partition's balancing and retirement

Status: open
Found by: the tester of the pool

**Trigger.** One follower's syncs take 200 ms. Its partition gets 100 commits a second, and a partition is added.

**How it showed.** 2 of 2. The follower stays some 20 commits behind. No range moves in 30 s. `cluster retire` moves none either, and blames the target. The control holds. A follower with a smaller, full disk also stopped the balancer (1 of 1), though the manual's cure is "add a partition". With no fault, a third voter 250 ms away stopped a retirement until the writes ended (1 of 1). A dead follower stops nothing.

**Cause.** `Crew::is_steady` in `crates/groups/src/control/machines.rs` wants each member healthy or missing. Healthy means that it has what was committed 100 to 200 ms ago. `Controller::balance` takes sources, targets and splits only from steady partitions.

**Fix** (not tried). Let a source give ranges away whenever it has a leader and a quorum.

**Elsewhere.** Splits should wait too. No spare replaces such a node.

**Test.** `stuck/one-slow-follower-stops-balancing-and-retirement`, which is expected to fail.
