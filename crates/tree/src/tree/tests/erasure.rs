//! A merge of all runs leaves nothing that was deleted before it, whatever is flushed meanwhile.

use super::*;

/// Begins a whole merge, lets `meanwhile` be flushed before its first step, and gives how many
/// values are in the tables at its end.
fn values_left(mut rig: Rig, meanwhile: &[Change]) -> u64 {
    let mut merge = Merge::of(rig.tree.tables().0.runs());
    merge.is_whole = true;
    rig.commit(meanwhile);
    rig.flush(rig.last());
    rig.expire();
    while !merge.is_done() {
        let stretch = rig.step(&merge).unwrap();
        rig.apply(&mut merge, stretch);
    }
    rig.check(Scan::all(SHARD), rig.last());
    let totals = rig.tree.tables().0.totals();
    totals.records - totals.tombstones
}

fn with_a_table() -> Rig {
    let mut rig = Rig::new(0, 1 << 20);
    rig.commit(&put(30..90));
    rig.flush(1);
    rig.merge_all().unwrap();
    rig
}

#[test]
fn a_deleted_value_goes_although_a_range_delete_has_removed_its_tombstone() {
    let mut rig = with_a_table();
    rig.commit(&[Change::Delete { keys: 40..41 }]);
    rig.flush(2);
    assert_eq!(
        values_left(rig, &[Change::DeleteRange { start: 35, end: Some(45), age: None }]),
        50
    );
}

#[test]
fn expired_values_go_although_a_flush_came_before_the_first_step() {
    let mut rig = with_a_table();
    rig.commit(&[Change::Floor { around: 40, age: 0 }]);
    rig.flush(2);
    assert_eq!(values_left(rig, &put(200..201)), 31);
}
