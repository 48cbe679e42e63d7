# 1785. Three sound voters stop for one standby and the catalogue

Status: open
Found by: the tester of the stated limits

**Trigger.** One standby dies, and so do the catalogue's two nodes outside the active region. All three voters and the other two standbys run.

**How it showed.** 3 of 3. Commits stop after 10 s, and reads too. With the standby up they go on (2 of 2).

**Cause.** A lease is renewed only by every member, or by the catalogue (`SHORT_LEASE` and `has_lease` in `crates/replication/src/node/lease.rs`).

**Fix** (not tried). One exists for this case. A takeover needs two standbys, so an answer from any two proves that none has begun. Let the voters and two standbys renew the lease. The cost is that `force-recover` from a single standby then needs `--off`. The journal's argument convinces me only where all standbys are silent.

**Elsewhere.** With the standby region lost, one more node of the catalogue stops home (2 of 2). Have the catalogue drop dead standbys from the lease.

**Test.** `stuck/three-sound-voters-stop-for-a-standby-and-the-catalogue`, which is expected to fail.
