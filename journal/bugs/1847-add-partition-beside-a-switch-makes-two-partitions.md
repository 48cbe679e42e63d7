# 1847. `add-partition` beside a switch makes two partitions, one in the wrong region

Status: open
Found by: the tester of regions

**Trigger.** `region switch` runs while a new partition is only planned. `add-partition` then fails, and is run again.

**How it showed.** 2 of 2, and once with nothing held up. The rerun makes a second partition of the three western nodes. It then fails each time with "run this again". The first partition stays at home, and neither has standbys. Another switch calls both `swapped`. With the switch afterward, all is well (1 of 1).

**Cause.** `switch` leaves planned partitions out, by `created`. `part` in `crates/control/src/admin/regions/mod.rs` picks the voters by the present order. So the rerun looks for an earlier run on the other three nodes, and finds none.

**Fix** (not tried). Have a switch refuse while a partition is planned or lacks standbys. Look for an earlier run among all six nodes.

**Elsewhere.** If the first run was killed while planned, the rerun says to "run that again" (seen once). `region add` takes such a partition's voters for standbys.

**Test.** `promise/add-partition-beside-a-switch-makes-two-partitions`, which is expected to fail.
