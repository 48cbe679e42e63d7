# 324. A rerun of `cluster init` created a partition again after it had saved commits

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** The first run failed half way. A lone node that it had created saved a commit, and restarted without its
volume. The rerun founded it again, empty.

**Cause.** Only that node knew that the partition existed, until a command that ended or gossip told the others.

**Fix.** A new partition's leader tells partition 0's nodes at once. The later partitions are given a map in which the first
exists. A rerun merges the maps of all seated nodes.

**Test.** Gossip hides the fault within seconds, so it takes a race. The tester's script fails without the fix. Script in CI:
lose/init-rerun-founds-a-served-partition-again

**Cost.** Up to three calls for each new partition. A partition served without waiting for them (460).
