# 1721. A mirror that was resumed with another lane lacked that lane's keys

Status: fixed
Found by: the tester of the clients

**How it showed.** A service resumed a mirror with a second lane. The copy got only that lane's later commits, and had `caught_up`.

**Cause.** A cursor recorded that it had had a snapshot, but not of which lanes.

**Fix.** It has a hash of the set of lanes. With any other set it gives a reset and a snapshot. A feed with no snapshot just goes on. The hash stands behind the record, where 0.6.0 reads nothing, so both releases take each other's cursors.
A cursor of 0.6.0 is taken to be of the lanes that come with it. A reset for all of those would have had every mirror load anew at the upgrade.

**Test.** `a_snapshot_of_some_lanes_does_not_stand_for_that_of_others`, and wrong/mirror-of-more-lanes-lacks-their-keys.

**Cost.** A group's cursor is up to 15 characters longer. A change of lanes loads the old ones again too.
