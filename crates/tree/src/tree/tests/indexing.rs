//! When a log is indexed. A read that must be quick gives up on a long stretch that is not.

use super::*;

/// More operations than a quick read will index.
fn commit_many(rig: &mut Rig) {
    (0..20).for_each(|_| rig.commit(&put(0..KEYS)));
}

fn is_quick(rig: &Rig) -> bool {
    rig.tree.get(&rig.forest, &key(7), rig.last(), Reach::Memory).unwrap() != Lookup::NeedsDisk
}

fn read_another_shard(rig: &Rig) {
    let other = Tree::new(SHARD + 1, <_>::default(), 0, None);
    other.append(&rig.forest, &rig.history[1].1);
    other.get(&rig.forest, &key(7), 1, Reach::Disk).unwrap();
}

#[test]
fn a_store_that_is_only_written_indexes_nothing() {
    let mut rig = Rig::new(1 << 24, 1 << 20);
    commit_many(&mut rig);
    rig.flush(1);
    assert!(rig.tree.state.read().memtable.read().index().is_none());
    assert!(!is_quick(&rig));
}

#[test]
fn a_read_of_one_shard_has_appends_index_the_others_for_a_while() {
    let mut rig = Rig::new(1 << 20, 1 << 20);
    commit_many(&mut rig);
    read_another_shard(&rig);
    commit_many(&mut rig);
    assert!(is_quick(&rig));
    (0..10).for_each(|_| commit_many(&mut rig));
    assert!(!is_quick(&rig));
    rig.check_all();
}

#[test]
fn one_read_does_not_have_a_large_budget_of_logs_indexed() {
    let rig = Rig::new(1 << 30, 1 << 20);
    let mebibytes_after = |reads| {
        (0..reads).for_each(|_| rig.forest.note_read());
        let grow = |_| rig.forest.is_being_read().then(|| rig.forest.add_growth(1 << 20));
        (0..).map_while(grow).count()
    };
    assert_eq!([1, 10, 5000].map(mebibytes_after), [1, 10, 1024]);
}

#[test]
fn small_appends_index_an_old_log_only_twice_as_fast_as_they_come() {
    for (commits, has_caught_up) in [(100, false), (1000, true)] {
        let mut rig = Rig::new(1 << 24, 1 << 20);
        (0..3).for_each(|_| commit_many(&mut rig));
        rig.forest.expect_reads();
        (0..commits).for_each(|_| rig.commit(&put(0..20)));
        assert_eq!(is_quick(&rig), has_caught_up);
    }
}

#[test]
fn a_flush_leaves_the_rest_of_the_log_indexed() {
    let mut rig = Rig::new(1 << 24, 1 << 20);
    commit_many(&mut rig);
    rig.check_all();
    let flushed = rig.with_output(|output| rig.tree.flush(&rig.forest, 1, output)).unwrap();
    rig.commit(&[Change::DeleteRange { start: 20, end: Some(50), age: None }]);
    rig.commit(&put(5..30));
    rig.install(flushed.onto(&rig.tree.tables().0), 1);
    assert!(is_quick(&rig));
    rig.check_all();
}

#[test]
fn entries_that_are_rolled_back_during_a_flush_stay_away() {
    let mut rig = Rig::new(1 << 24, 1 << 20);
    commit_many(&mut rig);
    rig.check_all();
    let flushed = rig.with_output(|output| rig.tree.flush(&rig.forest, 1, output)).unwrap();
    rig.act(Action::RollBack { age: 2 });
    (0..3).for_each(|_| rig.commit(&[Change::Delete { keys: 5..30 }]));
    rig.install(flushed.onto(&rig.tree.tables().0), 1);
    rig.check_all();
}

#[test]
fn appends_keep_keys_in_order_only_while_the_store_is_scanned() {
    let mut rig = Rig::new(1 << 24, 1 << 20);
    let need = |rig: &Rig| rig.tree.state.read().memtable.read().index().unwrap().need();
    rig.commit(&put(0..KEYS));
    read_another_shard(&rig);
    commit_many(&mut rig);
    assert!(is_quick(&rig) && need(&rig) == index::Need::Key);
    rig.forest.note_scan();
    rig.commit(&put(0..KEYS));
    assert!(need(&rig) == index::Need::Order);
    rig.check_all();
}

#[test]
fn a_scan_misses_no_key_that_appends_move_to_the_backlog_under_it() {
    use crate::table::{Direction, Edge, Span};
    for keys in 30..70 {
        let mut rig = Rig::new(1 << 24, 1 << 20);
        rig.commit(&put(0..keys));
        let (forest, at) = (rig.forest.clone(), rig.last());
        let view = rig.tree.bulk_view(&forest).unwrap();
        assert!(view.indexed(at).is_ok());
        let span = Span { start: Edge::START, end: Edge::End };
        let (mut cursor, mut seen) = (view.log_cursor(at, &span, Direction::Forward, 1), vec![]);
        rig.commit(&put(20..KEYS));
        rig.tree.get(&forest, &key(7), rig.last(), Reach::Disk).unwrap();
        while let Some(key) = cursor.key() {
            seen.push(Bytes::copy_from_slice(key));
            assert!(cursor.record().is_ok_and(|(moment, _)| moment.seq == at));
            assert!(cursor.advance().is_ok());
        }
        assert!(seen.iter().eq(rig.history[at as usize].0.keys()));
    }
}
