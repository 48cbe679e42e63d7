# 1913. A restore in the standby region kept the old order of regions

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** After a `cluster restore` onto the old standby region's zones, beside the old catalogue, `region add` was refused until `region remove`.

**Cause.** The order is part of the map, which the catalogue's nodes still had. It called every restored node a standby.

**Fix.** A restore that leaves no partition in the active region makes the other the only one.

**Test.** `a_restore_in_the_standby_region_beside_the_old_catalogue_makes_that_the_active_one` in `crates/cli/tests/cli/fleet/regions.rs`.

**Cost.** One more call to each node of the catalogue.
