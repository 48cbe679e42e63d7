# 1158. Growing nodes old disk outbids a groups owner

Status: open
Found by: the tester of the tables and growth

**Promise.** A saved commit stays (P59, P76). Bug 710 by another way in. The commit that is lost was saved by a partition that was only paused.

**Trigger.** As `growing-nodes-old-disk-takes-a-moved-group-back`, and a neighbour in the old range is then written and moved while the true owner is paused.

**Seen.** 3 of 3: 15 s after the owner resumes, the group has the value from before its move, and the owner's saved put is gone. Control (no growth), 1 of 1, holds.

**Cause, by reading.** The same: `await_vouching` and `vouch` (crates/server/src/pool/keeper.rs) count learners as peers. The split gives the old deed a tenure above the owner's. One fix should end both.

Expected to fail: lose/growing-nodes-old-disk-outbids-a-groups-owner
