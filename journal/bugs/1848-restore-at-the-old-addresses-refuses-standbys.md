# 1848. A restore at the old addresses refused a cluster that had standbys

Status: fixed
Found by: the tester of regions

**How it showed.** "a partition has 3 nodes, but this has 6: give a topology".

**Cause.** Every host of the saved map was taken for a voter.

**Fix.** Those in the standby region are left out, by the latest order in any partition's saved map.

**Test.** `a_standby_makes_the_backups_and_a_restore_needs_its_region_added_again` now gives no topology.

**Cost.** None.
