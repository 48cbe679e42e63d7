//! What only a store far beyond its memory, or one with thousands of long logs, comes to use.

use super::*;
use crate::catalog::{LogFile, ShardState};
use crate::disk::Way;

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
fn an_outgrown_store_reads_only_its_newest_tables_through_the_kernels_cache() {
    let rig = outgrown();
    let (cache, tables) = (rig.forest.reader(SHARD, Access::Ring).cache, rig.tree.tables().0);
    let ways = || Vec::from_iter(tables.tables().map(|table| cache.way_to(table)));
    assert_eq!(ways(), [Way::Buffered; 3]);
    let newest = &tables.runs()[0].tables[0];
    let size = rig.forest.files().disk().memory() - rig.forest.memory() - newest.size - 1;
    rig.forest.note_written(&TableMeta { size, pins: <_>::default(), ..newest.clone() });
    assert_eq!(ways(), [Way::Buffered, Way::Direct, Way::Direct]);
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

#[test]
fn a_load_goes_on_from_the_start_that_an_open_has_read_only_if_that_is_this_logs() {
    let (rig, mut rng) = (Rig::new(1 << 30, 1 << 20), fastrand::Rng::with_seed(1));
    let (files, file) = (rig.forest.files(), Name::Log { shard: SHARD, first_seq: 1 });
    // Some entries fill a chunk exactly, and some are larger.
    let lens = Vec::from_iter((0..300).map(|at| match at % 50 {
        7 => (32 << 10) - 30 + at / 10,
        8 => 100 << 10,
        _ => rng.usize(..2000),
    }));
    let write = |count: usize, value: u8| {
        let mut log = Vec::new();
        for (seq, &len) in (1..).zip(&lens[..count]) {
            let start = log.len();
            entry::begin(&mut log, seq);
            LoggedOp::put(&key(seq as u16), &vec![value; len]).encode(&mut log);
            entry::finish(&mut log[start..], SHARD);
        }
        files.write_whole(file, &log).unwrap();
        let whole = Extent { file, offset: 0, len: log.len() as u64 };
        let ends = [(whole, entry::advance(Root::default(), &log))];
        ColdLog::new(Root::default(), ends.into(), move || vec![whole]).unwrap()
    };
    for (begun, value) in [(1, 1), (8, 1), (59, 1), (250, 1), (300, 1), (59, 2), (250, 2)] {
        let earlier = write(begun, value);
        let start = LogStart::read_all(files, false, &[&earlier]).pop().unwrap().unwrap();
        let tree = Tree::new(SHARD, TableSet::default(), 0, Some(write(250, 1)));
        tree.begin_with(&rig.forest, start);
        assert!(rig.forest.log_memory() >= earlier.bytes());
        if begun <= 250 && value == 1 {
            // That much is not read again.
            let handle = files.open(file, crate::disk::Mode::Write).unwrap();
            handle.write(&vec![0; earlier.bytes() as usize], 0).unwrap();
        }
        for (number, &len) in (1..).zip(&lens) {
            let found = tree.get(&rig.forest, &key(number), Seq::MAX, Reach::Disk).unwrap();
            let put = Versioned { value: vec![1; len].into(), version: number.into() };
            assert_eq!(found, Lookup::Found((number <= 250).then_some(put)));
        }
        let all = Scan { max_bytes: usize::MAX, ..Scan::all(SHARD).limit(1000) };
        let page = tree.scan(&rig.forest, &all, Seq::MAX, Reach::Disk).unwrap();
        assert!(matches!(page, Lookup::Found(page) if page.entries.len() == 250));
        drop(tree);
        assert_eq!(rig.forest.log_memory(), 0);
    }
}

#[test]
fn a_sum_vouches_for_the_bytes_that_it_was_taken_of_and_for_no_others() {
    let rig = Rig::new(1 << 30, 1 << 20);
    let (files, file) = (rig.forest.files(), Name::Log { shard: SHARD, first_seq: 1 });
    let log_of = |count: Seq, value: u8| {
        let mut log = Vec::new();
        for seq in 1..=count {
            let start = log.len();
            entry::begin(&mut log, seq);
            LoggedOp::put(&key(seq as u16), &vec![value; seq as usize % 7 * 100]).encode(&mut log);
            entry::finish(&mut log[start..], SHARD);
        }
        log
    };
    let state = |count, value| {
        let log = log_of(count, value);
        let (root, len) = (entry::advance(Root::default(), &log), log.len() as u64);
        let logs = vec![LogFile { first_seq: 1, len, root, ..LogFile::default() }];
        ShardState { root, logs, ..ShardState::default() }
    };
    let reopen = |saved: &ShardState, voucher, stored: &[u8]| {
        files.write_whole(file, stored).unwrap();
        let whole = saved.logs[0].extent(SHARD);
        let cold = ColdLog::new(Root::default(), [(whole, saved.root)].into(), move || vec![whole]);
        let tree = Tree::new(SHARD, <_>::default(), 0, cold.map(|it| it.vouched_by(Some(voucher))));
        tree.load(&rig.forest).map(|()| tree)
    };
    let sum_of = |tree: &Tree, count| tree.sum_log(&rig.forest, &state(count, 1), || ());

    let (writer, whole) = (Tree::new(SHARD, <_>::default(), 0, None), log_of(400, 1));
    let mut appended = 0;
    let sums = [(1, 1), (2, 9), (150, 150), (151, 300), (400, 400)].map(|(saved, durable)| {
        let len = log_of(durable, 1).len();
        writer.append(&rig.forest, &whole[std::mem::replace(&mut appended, len)..len]);
        (saved, sum_of(&writer, saved).unwrap())
    });
    assert_eq!([151, 401].map(|count| sum_of(&writer, count)), [None, None]);
    for (saved, sum) in sums {
        let voucher = Voucher::new(&state(saved, 1), sum);
        // No chain is followed, or this root would not pass.
        let invented = ShardState { root: Root([9; 32]), ..state(400, 1) };
        let copy = reopen(&state(400, 1), voucher, &whole).unwrap();
        assert_eq!(sum_of(&copy, 400), Some(sums[4].1));
        let unchained =
            Voucher::new(&invented, copy.sum_log(&rig.forest, &invented, || ()).unwrap());
        assert!(reopen(&invented, unchained, &whole).is_ok());

        // Another store's file, with this store's sum or with the one that it has there.
        let theirs = Tree::new(SHARD, <_>::default(), 0, None);
        theirs.append(&rig.forest, &log_of(400, 2));
        let their_sum = theirs.sum_log(&rig.forest, &state(saved, 2), || ()).unwrap();
        for voucher in [voucher, Voucher::new(&state(saved, 1), their_sum)] {
            let loaded = reopen(&state(saved, 1), voucher, &log_of(400, 2));
            assert!(matches!(loaded, Err(Error::Damaged { .. })));
            assert!(reopen(&state(400, 1), voucher, &whole).is_ok());
        }
    }
}
