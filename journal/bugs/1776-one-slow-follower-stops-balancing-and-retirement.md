# 1776. One slow or full follower stops its partition's balancing and retirement

Status: fixed
Found by: the tester of the pool

**Trigger.** One follower's syncs take 200 ms. Its partition gets 100 commits a second, and a partition is added.

**How it showed.** 2 of 2. The follower stays some 20 commits behind. No range moves in 30 s. `cluster retire` moves none either, and blames the target. The control holds. A follower with a smaller, full disk also stopped the balancer (1 of 1), though the manual's cure is "add a partition". With no fault, a third voter 250 ms away stopped a retirement until the writes ended (1 of 1). A dead follower stops nothing.

**Cause.** The controller took sources, targets and splits only from partitions whose members were all healthy or missing. Healthy means that a node has what was committed 100 to 200 ms ago. And a move went at a page in 250 ms while any voter of either end was not healthy.

**Fix.** A source needs only a leader, and voters that are not changing. A target needs each member to be healthy, or to reach within 10 s what its leader had at an earlier look. So a slow or far node passes, and a full one does not. A laggard slows a move only at its target.
`cluster status` and the error of `retire` name each partition that is passed over, with the node and the cause.

**Test.** `no_laggard_stops_a_source_and_only_one_that_falls_behind_stops_a_target` in `crates/groups/src/control/machines.rs`, and `stuck/one-slow-follower-stops-balancing-and-retirement`.

**Cost.** A partition may give a range away while one of its nodes is being rebuilt, so its leader then serves both copies.

**Left as it is.** A move into a partition with a laggard still goes at about 1 MB a second, so as not to leave that node behind. No spare replaces a node that is only slow.
