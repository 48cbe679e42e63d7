# 1847. `add-partition` beside a switch makes two partitions, one in the wrong region

Status: fixed
Found by: the tester of regions

**Trigger.** `region switch` runs while a new partition is only planned. `add-partition` then fails, and is run again.

**How it showed.** 2 of 2, and once with nothing held up. The rerun makes a second partition of the three western nodes. It then fails each time with "run this again". The first partition stays at home, and neither has standbys. Another switch calls both `swapped`. With the switch afterward, all is well (1 of 1).

**Cause.** A switch left planned partitions out. The rerun then took the other three nodes for its voters, and found no earlier run on those.

**Fix.** A planned switch is refused while a partition is only planned. It was already refused while one lacks standbys. A takeover cannot wait, so `add-partition` also refuses standbys that are another partition's nodes, before it creates anything, and says how to go on with that partition.

**Test.** `promise/add-partition-beside-a-switch-makes-two-partitions`. No test has the second refusal.

**Cost.** A plan that was abandoned must be finished before a planned switch.
