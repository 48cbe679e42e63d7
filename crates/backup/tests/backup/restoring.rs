//! What backups copy, and which roots come back.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant, SystemTime};

use shardroot_backup::{Error, Keep, Scope, State, Target, Work, backup, list, prune, restore};
use shardroot_store::env::Env;
use shardroot_store::observer::{Observer, Snapshot};
use shardroot_store::{Commit, CommitError, Options, Scan, Store};

use crate::faulty::hooked;
use crate::support::{Subject, assert_holds, assert_invalid, keep, noise};

#[test]
fn every_root_in_the_backups_history_is_restored() {
    let mut subject = Subject::new(1, 5);
    let place = subject.folder();
    for round in 0..4 {
        subject.work(4);
        subject.store.compact(Some(round)).unwrap();
        subject.work(4);
        let made = subject.backup(&place);
        assert_eq!((made.head, made.from_seq), (subject.model.head(), u64::from(round) * 8));
    }
    subject.work(1);
    assert_eq!(subject.try_restore(&place, None).unwrap(), 32);
    (0..=32).for_each(|seq| assert_eq!(subject.try_restore(&place, Some(seq)).unwrap(), seq));
    assert_invalid(subject.try_restore(&place, Some(33)), "choose from 0 to 32");

    let hour = Keep { within: Some(Duration::from_secs(3600)), ..keep(1) };
    assert!(prune(&place, hour, false).unwrap().removed.is_empty());
    assert_eq!(prune(&place, keep(1), true).unwrap().removed, [1, 2, 3]);
    let pruned = prune(&place, keep(2), false).unwrap();
    assert!(pruned.removed == [1, 2] && pruned.bytes_freed > 0, "{pruned:?}");
    assert_invalid(subject.try_restore(&place, Some(23)), "choose from 24 to 32");
    for seq in [24, 29, 32] {
        assert_eq!(subject.try_restore(&place, Some(seq)).unwrap(), seq);
    }
}

#[test]
fn a_replay_past_a_compaction_leaves_the_store_owing_it() {
    for is_compacted in [false, true] {
        let mut subject = Subject::new(1, 2);
        let (place, dir) = (subject.folder(), subject.path("between"));
        subject.commit(Commit::new().put(0, "k", "secret"));
        subject.store.compact(None).unwrap();
        subject.backup(&place);
        subject.commit(Commit::new().delete(0, "k"));
        if is_compacted {
            subject.store.compact(Some(0)).unwrap();
        }
        (0..2).for_each(|_| subject.commit(Commit::new().put(1, "k", "v")));
        subject.backup(&place);
        restore(&place, Target { seq: Some(3), backup: None }, &dir, &Work::default()).unwrap();
        let snapshot = Snapshot::durable(Env::os(&dir), Default::default()).unwrap();
        let owes = |shard| snapshot.catalog().shard(shard).compaction.is_owed;
        assert_eq!([owes(0), owes(1)], [is_compacted, false]);
    }
}

#[test]
fn a_gap_in_history_and_a_seq_inside_a_batch_are_refused_with_the_way_out() {
    let options = Options { history: Some(0), segment_bytes: 8192, ..Options::creating() };
    let mut subject = Subject::with(2, Options { shards: Some(3), ..options });
    let place = subject.folder();
    let mut back_up = || {
        subject.work(10);
        subject.store.checkpoint().unwrap();
        subject.try_backup(&place, Scope::default())
    };
    assert_eq!(back_up().unwrap().from_seq, 10);
    let gap = back_up();
    assert!(
        matches!(&gap, Err(Error::Gap { made, after: 10, .. }) if made.from_seq == 20),
        "{gap:?}"
    );
    assert_eq!(subject.try_restore(&place, None).unwrap(), 20);
    assert_invalid(subject.try_restore(&place, Some(15)), "choose from 10 to 10, 20 to 20");

    let subject = Subject::new(2, 3);
    let place = subject.folder();
    let (stream, (sender, receipts)) = (subject.store.stream(), std::sync::mpsc::channel());
    for sender in vec![sender; 300] {
        stream.submit(Commit::new().add(0, "n", 1), move |it| sender.send(it.unwrap()).unwrap());
    }
    let receipts: Vec<_> = receipts.iter().collect();
    subject.store.close().unwrap();
    let snapshot = Observer::open(subject.path("store")).unwrap().snapshot().unwrap();
    backup(snapshot, &place, Scope::default(), &Work::default()).unwrap();
    let shared = receipts.iter().find(|receipt| receipt.seq < receipt.root_seq).unwrap();
    let way_out = format!("or {}, which has it", shared.root_seq);
    assert_invalid(subject.try_restore(&place, Some(shared.seq)), &way_out);
}

#[test]
fn only_changes_are_copied_and_many_shards_share_few_requests() {
    let mut subject = Subject::new(3, 4096);
    let (objects, requests) = (Arc::default(), Arc::new(AtomicUsize::new(0)));
    let counter = requests.clone();
    let place = hooked(&objects, move |_| counter.fetch_add(1, Ordering::SeqCst) < usize::MAX);
    let put = |commit: Commit, shard| commit.put(shard, "k", noise(shard.into(), 1000));
    subject.commit((0..4096).fold(Commit::new(), put).put(7, "large", noise(7, 5 << 20)));
    subject.store.compact(Some(7)).unwrap();
    assert!(subject.backup(&place).bytes_copied > 9 << 20);
    assert!(requests.swap(0, Ordering::SeqCst) < 14);

    assert_eq!(subject.backup(&place).bytes_copied, 0);
    subject.commit(Commit::new().put(7, "small", "v").put(4000, "small", "v"));
    let made = subject.backup(&place);
    assert!(made.number == 2 && made.bytes_copied < 40_000, "{made:?}");
    requests.store(0, Ordering::SeqCst);
    subject.try_restore(&place, None).unwrap();
    assert!(requests.load(Ordering::SeqCst) < 16);
}

#[test]
fn a_backup_under_load_and_compaction_is_one_whole_commit() {
    let options = Options { shards: Some(8), memory: 64 << 10, ..Options::creating() };
    let subject = Subject::with(4, options);
    let (place, store, done) = (subject.folder(), &subject.store, AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for number in (0..).take_while(|_| !done.load(Ordering::SeqCst)) {
                let transfer =
                    Commit::new().add(number % 8, "n", -1).add(number * 3 / 2 % 8, "n", 1);
                store.commit(transfer.append(number % 5, "m/", noise(0, 300))).unwrap();
                if number % 40 == 0 {
                    store.compact(None).unwrap();
                }
            }
        });
        let observer = Observer::open(subject.path("store")).unwrap();
        let work = Work::default();
        for round in 1..=5 {
            let snapshot = std::iter::repeat_with(|| observer.snapshot().unwrap());
            let snapshot = { snapshot }.find(|it| it.head().seq >= round * 60).unwrap();
            while store.head().seq < snapshot.head().seq + 45 {
                std::thread::yield_now();
            }
            backup(snapshot, &place, Scope::default(), &work).unwrap();
        }
        done.store(true, Ordering::SeqCst);
    });
    for listed in list(&place).unwrap() {
        let State::Complete { head, .. } = listed.state else { panic!("{listed:?}") };
        let dir = subject.path(&listed.number.to_string());
        restore(&place, Target { backup: Some(listed.number), seq: None }, &dir, &Work::default())
            .unwrap();
        let copy = Store::open(dir, Options::default()).unwrap();
        let items = (0..8).flat_map(|shard| copy.scan(Scan::all(shard)).unwrap().entries);
        let (counters, messages): (Vec<_>, Vec<_>) = items.partition(|item| item.key == "n");
        let count = |value| str::from_utf8(value).unwrap().parse::<i64>().unwrap();
        assert_eq!(counters.iter().map(|item| count(&item.value)).sum::<i64>(), 0);
        assert_eq!((copy.head(), messages.len() as u64), (head, head.seq));
    }
}

#[test]
fn a_restored_store_is_a_new_epoch_that_remembers_retries_and_can_be_backed_up() {
    let mut subject = Subject::new(5, 2);
    let (place, work) = (subject.folder(), Work::default());
    let count = |number| Commit::new().add(0, "n", 1).id("api", number);
    (1..=6).for_each(|number| subject.commit(count(number)));
    subject.backup(&place);
    let dir = subject.path("copy");
    let restored = restore(&place, Target { seq: Some(4), backup: None }, &dir, &work).unwrap();
    assert_ne!(restored.info.epoch, subject.store.info().epoch);
    assert_invalid(restore(&place, Target::default(), &dir, &work), "is not empty");
    assert_holds(&dir, &subject.roots[&4]);

    let copy = Store::open(&dir, Options::default()).unwrap();
    assert!(copy.recovery().clean);
    assert_eq!(copy.commit(count(3)).unwrap().root, subject.roots[&3].head().root);
    let fork = Commit::new().put(1, "another", "course");
    copy.commit(fork.clone()).unwrap();
    copy.close().unwrap();
    let take_over = Scope { take_over: true, ..Scope::default() };
    backup(Observer::open(&dir).unwrap().snapshot().unwrap(), &place, take_over, &work).unwrap();
    let mut forked = subject.roots[&4].clone();
    forked.apply(&fork);
    for (backup, model) in [(None, &forked), (Some(1), &subject.roots[&5])] {
        let dir = tempfile::tempdir().unwrap();
        restore(&place, Target { seq: Some(5), backup }, dir.path(), &work).unwrap();
        assert_holds(dir.path(), model);
    }
    // The new epoch gave this up, so it must be asked for by its backup. It passed through the other.
    assert_invalid(subject.try_restore(&place, Some(6)), "add --backup 1");
    assert_eq!(subject.try_restore(&place, Some(3)).unwrap(), 3);
    assert_invalid(subject.try_restore(&place, Some(7)), "choose from 0 to 5");
}

#[test]
fn a_place_takes_neither_another_store_nor_a_step_back() {
    let mut subject = Subject::new(6, 2);
    let place = subject.folder();
    assert_invalid(subject.try_restore(&place, None), "no complete backup");
    subject.work(2);
    let old = subject.snapshot();
    subject.work(2);
    subject.backup(&place);
    assert_invalid(backup(old, &place, Scope::default(), &Work::default()), "only at 2");
    assert_invalid(Subject::new(6, 2).try_backup(&place, Scope::default()), "another store");
}

#[test]
fn a_rate_limit_holds_and_progress_ends_complete() {
    let mut subject = Subject::new(7, 4);
    (0..4).for_each(|shard| subject.commit(Commit::new().put(shard, "k", noise(0, 100_000))));
    let (sender, reports) = std::sync::mpsc::channel();
    let progress = Box::new(move |done, total| sender.send((done, total)).unwrap());
    let work = Work { rate: 2_000_000.try_into().ok(), progress, ..Work::default() };
    let (snapshot, started) = (subject.snapshot(), Instant::now());
    backup(snapshot, &subject.folder(), Scope::default(), &work).unwrap();
    let (done, total) = reports.try_iter().last().unwrap();
    assert!(done == total && done > 800_000, "{done} of {total}");
    assert!(started.elapsed() >= Duration::from_micros(done / 2));
}

#[test]
fn a_time_gives_a_root_from_just_before_it() {
    let mut subject = Subject::new(8, 2);
    let (place, mut times) = (subject.folder(), vec![SystemTime::now()]);
    for round in 0..3 {
        subject.work(3);
        times.push(SystemTime::now());
        // Dates are kept a second apart.
        std::thread::sleep(Duration::from_millis(1100));
        if round != 1 {
            subject.backup(&place);
        }
    }
    assert_invalid(Target::at(&place, times.remove(0)), "before the store's first commit");
    assert_invalid(Target::at(&place, SystemTime::now()), "make a new backup first");
    let targets = times.into_iter().map(|time| Target::at(&place, time).unwrap());
    let found: Vec<_> = targets.map(|it| (it.backup.unwrap(), it.seq.unwrap())).collect();
    assert_eq!(found, [(1, 3), (2, 6), (2, 9)]);
}

#[test]
fn history_is_not_claimed_across_a_store_that_took_another_course() {
    let first = Subject::new(9, 2);
    let options = Options { identity: Some(first.store.info()), ..Options::creating() };
    let [mut first, mut second] = [first, Subject::with(10, options)];
    let place = first.folder();
    first.work(3);
    first.backup(&place);
    second.work(6);
    assert_invalid(second.try_backup(&place, Scope::default()), "other commits up to seq 3");
    let take_over = Scope { take_over: true, ..Scope::default() };
    assert_eq!(second.try_backup(&place, take_over).unwrap().from_seq, 0);
    // These come from the second store's own start, and not from the first one's backup.
    [2, 5, 6].into_iter().for_each(|seq| _ = second.try_restore(&place, Some(seq)).unwrap());
}

#[test]
fn a_time_while_a_backup_ran_is_in_the_next_one_and_a_time_in_a_gap_is_refused() {
    let mut subject = Subject::new(11, 2);
    let place = subject.folder();
    let work_until_a_time = |subject: &mut Subject| {
        subject.work(3);
        let time = SystemTime::now();
        std::thread::sleep(Duration::from_millis(1100));
        time
    };
    subject.work(3);
    let slow = subject.snapshot();
    let while_it_ran = work_until_a_time(&mut subject);
    backup(slow, &place, Scope::default(), &Work::default()).unwrap();
    subject.work(3);
    subject.backup(&place);
    let in_a_gap = work_until_a_time(&mut subject);
    subject.work(3);
    subject
        .try_backup(&place, Scope { full: false, skip_history: true, take_over: false })
        .unwrap();

    let target = Target::at(&place, while_it_ran).unwrap();
    assert_eq!((target.backup, target.seq), (Some(2), Some(6)));
    assert_invalid(Target::at(&place, in_a_gap), "--backup 2 from before it, or --backup 3");
}

#[test]
fn a_conflict_that_was_decided_before_a_backup_never_runs_in_its_restore() {
    for has_root_already in [false, true] {
        let mut subject = Subject::new(1, 2);
        let place = subject.folder();
        subject.commit(Commit::new().put(0, "n", "x"));
        if has_root_already {
            subject.backup(&place);
        }
        let add = Commit::new().id("api-7", 1).add(0, "n", 1);
        subject.store.commit(add.clone()).unwrap_err();
        assert!(matches!(subject.store.commit(add.clone()), Err(CommitError::Conflict(_))));
        subject.backup(&place);
        assert_eq!(subject.backup(&place).bytes_copied, 0);

        let assert_refused = |seq| {
            let dir = tempfile::tempdir().unwrap();
            restore(&place, Target { seq, backup: None }, dir.path(), &Work::default()).unwrap();
            let store = Store::open(dir.path(), Options::default()).unwrap();
            store.commit(Commit::new().put(0, "n", "0")).unwrap();
            let replayed = store.commit(add.clone());
            assert!(matches!(replayed, Err(CommitError::Refused(..))), "{seq:?}: {replayed:?}");
            store.commit(add.clone().id("api-7", 2)).unwrap();
        };
        assert_refused(None);
        // History is replayed on that backup's image.
        ["y", "z"].into_iter().for_each(|it| subject.commit(Commit::new().put(0, "n", it)));
        subject.backup(&place);
        (1..=3).map(Some).for_each(assert_refused);
    }
}
