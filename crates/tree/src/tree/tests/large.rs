//! What only a store far beyond its memory, or one with thousands of long logs, comes to use.

use super::*;

/// Runs `read` on a ring, on a tree with the rig's tables and none of its log.
fn on_ring<T: 'static>(rig: &Rig, read: impl FnOnce(&Tree, &Forest) -> T + 'static) -> T {
    let ((tables, flushed), forest, mut result) = (rig.tree.tables(), rig.forest.clone(), None);
    let read = move || read(&Tree::new(SHARD, tables, flushed, None), &forest);
    rig.forest.files().run_on_ring([read], |it| result = Some(it));
    result.unwrap()
}

/// Three runs of messages and a counter, in a store that says it has a million terabytes.
fn outgrown() -> Rig {
    let mut rig = Rig::new(1 << 22, 1 << 20);
    rig.forest.count_tables(1 << 60, 0);
    for run in 0..3 {
        rig.commit(&[Change::Put { keys: 100 * run + 1..100 * (run + 1), len: 100 }]);
        rig.flush(rig.last());
    }
    rig
}

#[test]
fn guides_that_were_fetched_ahead_leave_a_get_one_block_which_is_cached_at_its_second_use() {
    let rig = outgrown();
    for guides in rig.tree.missing_guides(&rig.forest) {
        on_ring(&rig, move |tree, forest| tree.fetch_guides(forest, &guides));
    }
    assert!(rig.tree.missing_guides(&rig.forest).is_empty());
    // The newest run's filters may be too many to pin, and the first of these brings the one it needs.
    let blocks = [252, 258, 258, 258].map(|number| {
        let (before, at) = (rig.forest.block_reads(), rig.last());
        let found = on_ring(&rig, move |tree, it| tree.get(it, &key(number), at, Reach::Ring));
        assert_eq!(found.unwrap(), Lookup::Found(rig.history[3].0.get(&key(number)).cloned()));
        rig.forest.block_reads() - before
    });
    assert_eq!(blocks[1..], [1, 1, 0]);
}

#[test]
fn a_page_outlives_the_buffers_that_it_was_read_into() {
    let rig = outgrown();
    let scan = |start| {
        let scan = Scan { start: key(start), ..Scan::all(SHARD).limit(20) };
        on_ring(&rig, move |tree, forest| tree.scan(forest, &scan, 3, Reach::Ring)).unwrap()
    };
    for (start, page) in [1, 90, 190, 280].map(|start| (start, scan(start))) {
        let Lookup::Found(page) = page else { panic!("a ring reads small blocks") };
        let expected = rig.history[3].0.range(key(start)..).take(20);
        assert!(page.entries.iter().map(|it| &it.value).eq(expected.map(|it| &it.1.value)));
    }
}

#[test]
fn of_logs_that_are_loaded_together_only_those_that_lead_to_their_roots_are_kept() {
    let rig = Rig::new(1 << 26, 1 << 20);
    let log_of = |shard, seqs: std::ops::Range<Seq>, value: u8| {
        let mut log = Vec::new();
        for seq in seqs {
            let start = log.len();
            entry::begin(&mut log, seq);
            LoggedOp::put(&key(seq as u16), &[value; 30]).encode(&mut log);
            entry::finish(&mut log[start..], shard);
        }
        log
    };
    let trees = Vec::from_iter((0..40).map(|shard: ShardId| {
        let (middle, mut root) = (2 + Seq::from(shard), Root::default());
        let ends = [1..middle, middle..3 * middle].map(|seqs| {
            let (file, log) =
                (Name::Log { shard, first_seq: seqs.start }, log_of(shard, seqs.clone(), 1));
            let stored = match (shard, seqs.start) {
                // Another store's, whose checksums are right.
                (5, 1) | (6, 2..) => log_of(shard, seqs, 2),
                (7, 2..) => log[..log.len() - 1].into(),
                _ => log.clone(),
            };
            rig.forest.files().write_whole(file, &stored).unwrap();
            root = entry::advance(root, &log);
            (Extent { file, offset: 0, len: log.len() as u64 }, root)
        });
        let cold = ColdLog::new(Root::default(), ends.into(), move || ends.map(|it| it.0).into());
        Tree::new(shard, TableSet::default(), 0, cold)
    }));
    assert!(!Tree::load_together(&rig.forest, &trees[..3]));
    assert!(Tree::load_together(&rig.forest, trees.iter().chain(&trees)));
    for (shard, tree) in trees.iter().enumerate() {
        let is_damaged = (5..=7).contains(&shard);
        assert_eq!(tree.cold_bytes() > 0, is_damaged);
        match tree.scan(&rig.forest, &Scan::all(tree.shard), Seq::MAX, Reach::Disk) {
            Ok(Lookup::Found(page)) => {
                assert_eq!(page.entries.len(), 3 * (2 + shard) - 1);
                assert!(page.entries.iter().all(|it| it.value[..] == [1; 30]));
            }
            other => assert!(is_damaged && matches!(other, Err(Error::Damaged { .. }))),
        }
    }
}
