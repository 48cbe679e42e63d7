//! What a scan may leave unread, and that it is right all the same.

use proptest::test_runner::TestRunner;

use super::*;

#[test]
fn a_second_scan_jumps_over_a_queues_deleted_entries() {
    let mut rig = Rig::new(0, 1 << 20);
    rig.commit(&put(1..2000));
    rig.flush(1);
    rig.commit(&[Change::Delete { keys: 1..1990 }]);
    rig.flush(2);
    let head = |rig: &Rig| {
        let before = rig.forest.block_reads();
        rig.tree.scan(&rig.forest, &Scan::all(SHARD).limit(1), rig.last(), Reach::Disk).unwrap();
        rig.forest.block_reads() - before
    };
    assert!(head(&rig) > 1000);
    assert!(head(&rig) < 30);
    rig.commit(&put(700..701));
    rig.check(Scan::all(SHARD), rig.last());
}

/// Each scan learns after the next has begun, as happens when they overlap.
#[test]
fn gaps_that_were_found_at_different_roots_hide_no_put_between_those() {
    let mut rig = Rig::new(0, 1 << 20);
    rig.commit(&put(1..300));
    rig.commit(&[Change::Delete { keys: 1..300 }]);
    rig.commit(&put(50..51));
    let gap = |keys: std::ops::Range<u16>, since| {
        let [start, end] = [keys.start, keys.end].map(|it| crate::table::Edge::Before(key(it)));
        gaps::Gap { span: crate::table::Span { start, end }, since, weight: 100 }
    };
    let view = rig.tree.bulk_view(&rig.forest).unwrap();
    for (keys, at) in [(1..100, 2), (100..200, 3), (250..300, 3)] {
        view.memtable.write().learn(vec![gap(keys, at)], at);
    }
    rig.check(Scan::all(SHARD), 3);
}

/// Five runs, each with the next hundred keys, and a key below and above them all.
fn history() -> Rig {
    history_of(10)
}

/// The same, with values so large that a scan leaves no excerpt.
fn heavy_history() -> Rig {
    history_of(4000)
}

fn history_of(len: usize) -> Rig {
    let (mut rig, put) = (Rig::new(1 << 22, 1 << 20), |keys| [Change::Put { keys, len }]);
    for run in 1..=5 {
        rig.commit(&[put(1..2), put(100 * run..100 * (run + 1)), put(900..901)].concat());
        rig.flush(rig.last());
    }
    rig
}

#[test]
fn a_search_for_old_keys_reads_no_younger_run_and_finds_only_live_ones() {
    let mut rig = history();
    let search = |rig: &Rig, from, below, number| {
        rig.oldest(b"", [from, below, rig.last()], &|it| it == key(number))
    };
    let found = [(1, 2, 100), (1, 2, 1), (1, 2, 200), (1, 3, 200), (2, 4, 100)]
        .map(|(from, below, number)| search(&rig, from, below, number).unwrap());
    let (due, none_below) = (Found::Due, Found::NoneBelow);
    assert_eq!(found, [due, none_below(2), none_below(2), due, none_below(4)]);
    assert!(with_oldest_broken(&rig, || search(&rig, 1, 2, 100).is_err()));
    assert!(with_oldest_broken(&rig, || search(&rig, 1, 1, 100).unwrap() == none_below(1)));
    rig.commit(&[Change::Delete { keys: 100..101 }]);
    assert_eq!(search(&rig, 1, 2, 100).unwrap(), none_below(2));
    rig.flush(rig.last());
    assert_eq!(search(&rig, 1, 2, 100).unwrap(), none_below(2));
}

/// Checks a scan of the latest `limit` in [`history`], and says whether it needs the oldest table.
fn latest_needs_oldest(rig: &Rig, limit: usize) -> bool {
    let scan = Scan::range(SHARD, key(99), key(800)).reverse().limit(limit);
    rig.check(scan.clone(), rig.last());
    with_oldest_broken(rig, || rig.tree.scan(&rig.forest, &scan, rig.last(), Reach::Disk).is_err())
}

fn with_oldest_broken(rig: &Rig, read: impl FnOnce() -> bool) -> bool {
    // The same table, but with a top block that is not cached and cannot be read.
    let (tables, flushed) = rig.tree.tables();
    let mut oldest = tables.runs().last().unwrap().clone();
    let mut table = TableMeta { pins: <_>::default(), ..oldest.tables[0].clone() };
    table.top.offset = table.size;
    oldest.tables = [table].into();
    let broken = tables.dropping(&[oldest.tables[0].id]);
    let broken = broken.with(oldest.seq, oldest.tables.to_vec(), false);
    rig.tree.install(&rig.forest, broken, flushed);
    let found = read();
    rig.tree.install(&rig.forest, tables, flushed);
    found
}

#[test]
fn a_second_scan_leaves_out_old_runs_until_it_needs_them() {
    let mut rig = heavy_history();
    assert!(!latest_needs_oldest(&rig, 20));
    assert!(latest_needs_oldest(&rig, 450));
    assert!(!latest_needs_oldest(&rig, 20));
    rig.commit(&[Change::Delete { keys: 205..600 }]);
    assert!(latest_needs_oldest(&rig, 20));
}

#[test]
fn a_second_scan_leaves_out_expired_runs_only_while_they_are() {
    let mut rig = heavy_history();
    rig.commit(&[Change::DeleteRange { start: 100, end: Some(590), age: None }]);
    assert!(!latest_needs_oldest(&rig, usize::MAX));
    rig.act(Action::RollBack { age: 1 });
    assert!(latest_needs_oldest(&rig, usize::MAX));
}

#[test]
fn a_repeated_scan_needs_no_old_run_until_it_passes_its_excerpt() {
    let mut rig = history();
    assert!(!latest_needs_oldest(&rig, 450));
    // Edits, deletes and new keys show through from the log, and then from a run.
    let range = Change::DeleteRange { start: 300, end: Some(310), age: None };
    rig.commit(&[&put(590..620)[..], &[Change::Delete { keys: 400..405 }, range]].concat());
    assert!(!latest_needs_oldest(&rig, 450));
    rig.flush(rig.last());
    assert!(!latest_needs_oldest(&rig, 450));
    rig.commit(&[Change::Delete { keys: 500..520 }]);
    let (scan, at) = (Scan::range(SHARD, key(99), key(800)).reverse().limit(450), rig.last());
    assert!(with_oldest_broken(&rig, || rig
        .tree
        .scan(&rig.forest, &scan, at, Reach::Disk)
        .is_err()));
    rig.check(scan, at);
}

#[test]
fn an_excerpt_is_not_used_once_a_later_delete_is_forgotten_or_before_its_time() {
    let (mut rig, scan) = (history(), Scan::range(SHARD, key(99), key(800)).reverse().limit(20));
    rig.commit(&put(600..601));
    rig.check(scan.clone(), rig.last());
    rig.check(scan.clone(), rig.last() - 1);

    rig.commit(&[&put(601..610)[..], &[Change::Delete { keys: 595..596 }]].concat());
    rig.flush(rig.last());
    rig.merge_all().unwrap();
    rig.commit(&put(1..2));
    rig.flush(rig.last());
    rig.check(scan, rig.last());
}

/// The floor's flush writes no table, so no run is as late as it is.
#[test]
fn an_excerpt_is_not_used_once_a_later_floor_is_forgotten() {
    let (mut rig, scan) = (history(), Scan::range(SHARD, key(99), key(800)).reverse().limit(20));
    rig.check(scan.clone(), rig.last());
    rig.commit(&[Change::Floor { around: 599, age: 0 }]);
    rig.flush(rig.last());
    rig.merge_all().unwrap();
    assert_eq!(rig.tree.tables().0.expiry, <_>::default());
    rig.commit(&put(1..2));
    rig.flush(rig.last());
    rig.check(scan, rig.last());
}

#[test]
fn a_quick_read_leaves_the_files_alone_while_a_crowd_waits_for_the_disk() {
    let rig = history();
    let get = |reach| rig.tree.get(&rig.forest, &key(150), rig.last(), reach).unwrap();
    let cache = rig.forest.reader(SHARD, Access::Memory).cache;
    cache.waiting.store(100, Ordering::Relaxed);
    assert_eq!((get(Reach::Memory), rig.forest.block_reads()), (Lookup::NeedsDisk, 0));
    assert!(matches!(get(Reach::Disk), Lookup::Found(Some(_))));
    assert_eq!(get(Reach::Memory), get(Reach::Disk));
    assert_eq!(cache.waiting.load(Ordering::Relaxed), 100);
}

#[test]
fn a_first_scan_of_rising_ids_reads_only_the_runs_that_it_needs() {
    let rig = Rig::new(1 << 22, 1 << 20);
    let message = |chat: u64, id: Seq| Bytes::from(format!("c/{chat}/m/{id:04}"));
    for seq in 1..=9 {
        let mut log = Vec::new();
        entry::begin(&mut log, seq);
        for key in (0..40).flat_map(|chat| [message(chat, seq), format!("c/{chat}/name").into()]) {
            LoggedOp::put(&key, b"").encode(&mut log);
        }
        entry::finish(&mut log, SHARD);
        rig.tree.append(&rig.forest, &log);
        rig.flush(seq);
    }
    let runs = rig.tree.tables().0.runs().to_vec();
    for chat in 0..40 {
        let scan = Scan::prefix(SHARD, format!("c/{chat}/m/")).reverse().limit(2);
        let Ok(Lookup::Found(page)) = rig.tree.scan(&rig.forest, &scan, 9, Reach::Disk) else {
            panic!("the scan of {chat} needed an old run");
        };
        assert_eq!(Vec::from_iter(page.entries.iter().map(|item| item.version)), [9, 8]);
        assert_eq!(page.cursor, Some(message(chat, 7)));
        // The first scan has pinned their top blocks, and no other block of theirs can be read.
        for table in runs[4..].iter().flat_map(|run| run.tables.iter()) {
            rig.forest.files().remove(table.name(SHARD)).unwrap();
        }
    }
}

#[test]
fn conversations_read_right_whether_or_not_their_ids_rise() {
    let mut rng = TestRunner::deterministic().new_rng();
    let (rig, mut model) = (Rig::new(1 << 22, 2000), BTreeMap::new());
    for seq in 1..=40 {
        let mut log = Vec::new();
        entry::begin(&mut log, seq);
        for _ in 0..rng.random_range(1..150) {
            let id = if rng.random_range(0..50) == 0 {
                rng.random_range(0..500)
            } else {
                10 * seq + rng.random_range(0..10)
            };
            let key = Bytes::from(format!("c/{}/m/{id:03}", rng.random_range(0..12)));
            if rng.random_range(0..5) == 0 {
                LoggedOp::Delete { key: &key }.encode(&mut log);
                model.remove(&key);
            } else {
                LoggedOp::put(&key, b"").encode(&mut log);
                model.insert(key, Versioned { value: Bytes::new(), version: seq });
            }
        }
        entry::finish(&mut log, SHARD);
        rig.tree.append(&rig.forest, &log);
        rig.flush(seq);
        if seq.is_multiple_of(15) {
            rig.merge_all().unwrap();
        }
        for chat in 0..12 {
            let scan = Scan::prefix(SHARD, format!("c/{chat}/m/")).reverse();
            let older =
                scan.clone().resume(format!("c/{chat}/m/{:03}", rng.random_range(0..500)).into());
            for scan in [scan, older] {
                rig.check_against(&model, scan.limit(rng.random_range(0..60)), seq);
            }
        }
    }
}

#[test]
fn a_key_is_not_tried_against_floors_that_cannot_match_it() {
    const COUNT: u64 = 2000;
    let rig = Rig::new(1 << 22, 1 << 20);
    for seq in [1, 2] {
        let mut log = Vec::new();
        entry::begin(&mut log, seq);
        for at in 0..COUNT {
            let (key, pattern) = (format!("c/{at}/m/{at}/1"), format!("c/*/m/{}/", 2 * at));
            match seq {
                1 => LoggedOp::put(key.as_bytes(), b""),
                _ => LoggedOp::Expire { pattern: pattern.as_bytes(), before_seq: 2 },
            }
            .encode(&mut log);
        }
        entry::finish(&mut log, SHARD);
        rig.tree.append(&rig.forest, &log);
        if seq == 1 {
            rig.flush(1);
        }
    }
    for _ in ["in the log", "flushed"] {
        crate::retention::pattern::TRIED.set(0);
        let all = Scan::all(SHARD).limit(usize::MAX);
        let found = rig.tree.scan(&rig.forest, &all, 2, Reach::Disk).unwrap();
        assert!(matches!(found, Lookup::Found(page) if page.entries.len() as u64 == COUNT / 2));
        assert!(crate::retention::pattern::TRIED.get() < 20 * COUNT);
        rig.flush(2);
    }
}

#[test]
fn sieves_spare_the_runs_that_lack_a_key_or_a_conversation_and_hide_no_delete() {
    let mut rig = Rig::new(1 << 22, 1 << 20);
    let chat = |number: u16| Scan::prefix(SHARD, key(3 * number + 2).slice(..28));
    rig.commit(&put(1..2));
    rig.check(chat(1), 1);
    for run in 1..=6 {
        let own = (run..100).step_by(6).flat_map(|chat| put(3 * chat..3 * chat + 3));
        rig.commit(&Vec::from_iter(own));
        rig.flush(rig.last());
    }
    let has_been_read = |run: &Run| run.tables[0].pins.top().is_some();
    assert!(rig.tree.tables().0.runs().iter().all(|run| run.sieve().is_some()));
    rig.tree.get(&rig.forest, &key(150), rig.last(), Reach::Disk).unwrap();
    rig.tree.scan(&rig.forest, &chat(50), rig.last(), Reach::Disk).unwrap();
    assert_eq!(rig.tree.tables().0.runs().iter().filter(|run| has_been_read(run)).count(), 1);

    for (start, end) in [(150, 153), (152, 200), (30, 31)] {
        rig.commit(&[Change::DeleteRange { start, end: Some(end), age: None }]);
        rig.commit(&put(start + 1..start + 2));
        rig.flush(rig.last());
    }
    // The second prefix is a whole key, of just the length that the sieves have.
    for number in 1..100 {
        rig.check(chat(number), rig.last());
        rig.check(Scan::prefix(SHARD, key(3 * number + 1)), rig.last());
    }
    rig.check_all();
}
