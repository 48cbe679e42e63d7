//! A shard's floors are all in memory, and in each manifest, so they must stay few. Bug 1871.

use super::*;

/// Whether the manifest still has the pattern of an early one among so many `lanes`, which each had an
/// expiry that took nothing.
fn keeps_floors(lanes: u32, pattern: impl Fn(u32) -> String) -> bool {
    let mut node = Node::new(1, 256 << 10);
    node.fill(1, 0..5000);
    node.store.compact(None).unwrap();
    for lanes in Vec::from_iter(0..lanes).chunks(50) {
        let expire = |lane| Op::Expire { shard: 1, pattern: pattern(lane).into(), before_seq: 9 };
        node.commit(lanes.iter().fold(Commit::new(), |all, &lane| all.op(expire(lane))));
    }
    // This one takes keys, and the puts behind it have it flushed.
    node.commit(Commit::new().op(Op::Expire {
        shard: 1,
        pattern: "message/0000001".into(),
        before_seq: u64::MAX,
    }));
    node.fill(1, 15..215);
    node.world.run_for(SETTLE);
    node.store.close().unwrap();
    node.reopen();
    node.check();
    node.holds(&[Dir::Manifests], &pattern(123))
}

#[test]
fn expiries_of_many_lanes_leave_no_floors() {
    assert!(!keeps_floors(2000, |lane| format!("lane/{lane}/m/")));
}

#[test]
fn floors_that_no_range_can_stand_for_are_merged_away_once_they_are_too_many() {
    let pattern = |lane| format!("lane/{lane}/*/m/");
    assert!(keeps_floors(2000, pattern));
    assert!(!keeps_floors(6000, pattern));
}
