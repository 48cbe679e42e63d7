# 1708. A switch said `swapped` of a partition that stayed in the old region

Status: fixed
Found by: the tester of regions

**How it showed.** One partition had no standbys. A takeover forced the other, and a second run exited 0. The manual then had the old machines emptied, and a saved key was gone.

**Cause.** An empty `region` means that a log has no standbys. The command took it for "an earlier run has forced it".

**Fix.** A partition with no standbys counts as done only if its own log has no member in the standby region's zones. `switch`, `takeover` and `remove` share that rule. `region remove` also no longer passes over a partition whose leader it did not hear.
Such a partition had no way across, since `replace` kept to one region. It may now cross, and `status` calls it degraded until it has.

**Test.** `a_partition_that_stays_in_the_old_region_is_not_called_switched`.

**Cost.** None.
