# 1979. A cursor that 0.6.0 has given takes new lanes with no snapshot, and says `caught_up`

Status: fixed
Found by: the tester of the clients

**Trigger.** A copy of one lane is resumed once at a gateway of 0.6.0 (or was last kept by a client of 0.6.0). It is then resumed at this release with one more lane.

**How it showed.** 2 of 2. No reset comes, the feed is `caught_up`, and the copy lacks the new lane's keys. The new cursor then records both lanes, so nothing ever mends it. The control, with only new gateways, holds. 0.6.0 has it too, as bug 1721.

**Cause.** Sure. `PoolCursor::new` in `crates/groups/src/feed/cursor.rs` has `after.lanes.is_none_or(..)`, and 0.6.0 drops the hash of a cursor that it resumes. The journal's entry for 1721 chose this, to spare every mirror a reload at the upgrade. It is not among the known issues.

**Fix.** A group's cursor that has had a snapshot, and does not say of which lanes, gets a reset and a new one.

**Test.** `a_snapshot_of_some_lanes_does_not_stand_for_that_of_others`, whose last assertion is turned round. The script holds.

**Cost.** A copy of one group loads anew each time that its cursor passes from 0.6.0 to this release.
