# 1785. Three sound voters stop for one standby and the catalogue

Status: fixed
Found by: the tester of the stated limits

**Trigger.** One standby dies, and so do the catalogue's two nodes outside the active region. All three voters and the other two standbys run.

**How it showed.** 3 of 3. Commits stop after 10 s, and reads too. With the standby up they go on (2 of 2).

**Cause.** A lease is renewed only by every member, or by the catalogue (`SHORT_LEASE` and `has_lease` in `crates/replication/src/node/lease.rs`).

**Fix.** A lease is renewed without any one standby that the log has recorded as [dispensable](../replication/dispensable-standbys.md). Such a node is not forced to recover alone without `--off`.

**Test.** `one_standby_and_the_catalogue_stop_nothing_also_under_a_later_leader`, and the two after it in `testing/cluster-sim/tests/cluster/takeovers.rs`. The script, `stuck/three-sound-voters-stop-for-a-standby-and-the-catalogue`, holds.

**Not changed.** With `region` the script still stops home: the whole standby region is lost, and then the catalogue. A takeover counts on that stop.

**Cost.** With standbys, a recovery from one node that has no vote needs `--off`.
