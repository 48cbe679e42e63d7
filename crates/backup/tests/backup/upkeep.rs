//! Full backups, checks and prunes beside one another, and what a purge leaves in a place.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use shardroot_backup::{
    Covered, Error, Holder, Lease, Place, Scope, State, Target, Work, backup, check, list, prune,
    read_back, restore,
};
use shardroot_store::env::Env;
use shardroot_store::observer::{Observer, Snapshot};
use shardroot_store::{Commit, Options, Store, image};

use crate::faulty::without_deletes;
use crate::lines::{back_up, put, scene};
use crate::support::{Subject, keep, noise};

pub const NO_HISTORY: Scope = Scope { skip_history: true, full: false, take_over: false };

/// Whether any file under `dir` has `bytes`.
pub fn holds(dir: &std::path::Path, bytes: &[u8]) -> bool {
    dir.read_dir().unwrap().map(|entry| entry.unwrap().path()).any(|path| match path.is_dir() {
        true => holds(&path, bytes),
        false => std::fs::read(path).unwrap().windows(bytes.len()).any(|it| it == bytes),
    })
}

/// Work that calls `hook` with the number of each report of progress, from 0.
pub fn hooked(hook: impl Fn(u64) + Send + Sync + 'static) -> Work {
    let calls = AtomicU64::new(0);
    let progress = Box::new(move |_, _| hook(calls.fetch_add(1, Ordering::SeqCst)));
    Work { jobs: 1, progress, ..Work::default() }
}

#[test]
fn the_first_backup_after_a_purge_needs_nothing_that_has_the_value() {
    for is_backed_up_after_the_delete in [false, true] {
        let (mut subject, secret) = (Subject::new(1, 2), noise(7, 600));
        let place = subject.folder();
        subject.commit(Commit::new().put(0, "secret", secret.clone()).put(1, "other", "v"));
        subject.backup(&place);
        assert!(holds(&subject.path("place"), &secret));
        subject.commit(Commit::new().delete(0, "secret"));
        if is_backed_up_after_the_delete {
            subject.backup(&place);
        }
        assert!(subject.store.purge(Some(0)).unwrap().held_by.is_empty());
        subject.try_backup(&place, NO_HISTORY).unwrap();
        prune(&place, keep(1), false).unwrap();
        assert!(!holds(&subject.path("place"), &secret));
        subject.try_restore(&place, None).unwrap();
        assert_eq!(subject.backup(&place).bytes_copied, 0);
    }
}

#[test]
fn a_full_backup_that_others_overtake_keeps_its_packs_through_their_prunes() {
    let mut subject = Subject::new(1, 2);
    let (place, other) = (subject.folder(), subject.folder());
    let large = |seed| Commit::new().put(seed as u32, "large", noise(seed, 3 << 20));
    (0..2).for_each(|seed| subject.commit(large(seed)));
    subject.store.compact(None).unwrap();
    subject.backup(&place);
    let (snapshot, subject) = (subject.snapshot(), Arc::new(Mutex::new(subject)));
    let (schedule, reads) = (subject.clone(), Arc::new(AtomicU64::new(0)));
    let counted = reads.clone();
    // A table is read a MiB at a time, so by then the first is in its pack.
    let work = hooked(move |call| {
        counted.store(call + 1, Ordering::SeqCst);
        if call == 5 {
            let mut subject = schedule.lock();
            subject.commit(Commit::new().put(0, "k", "v"));
            std::thread::scope(|scope| scope.spawn(|| subject.backup(&other)).join().unwrap());
            prune(&other, keep(1), false).unwrap();
        }
    });
    let made = backup(snapshot, &place, Scope { full: true, ..NO_HISTORY }, &work).unwrap();
    assert_eq!((made.number, made.head.seq), (3, 3));
    assert_eq!(reads.load(Ordering::SeqCst), 8 + 1, "each table once, and the new log");

    let mut subject = subject.lock();
    prune(&place, keep(1), false).unwrap();
    subject.try_restore(&place, None).unwrap();
    assert!(list(&place).unwrap().iter().all(|it| matches!(it.state, State::Complete { .. })));
    // Its packs go like any others.
    (0..2).for_each(|shard| subject.commit(Commit::new().delete(shard, "large")));
    subject.store.compact(None).unwrap();
    subject.try_backup(&place, NO_HISTORY).unwrap();
    assert!(prune(&place, keep(1), false).unwrap().bytes_freed > 6 << 20);
}

#[test]
fn a_check_that_a_prune_overtakes_reads_no_pack_twice() {
    let mut subject = Subject::new(1, 2);
    let (place, other) = (subject.folder(), subject.folder());
    for _ in 0..4 {
        subject.work(5);
        subject.store.compact(None).unwrap();
        subject.backup(&place);
    }
    let read = Arc::new(AtomicU64::new(0));
    let counted = read.clone();
    // The newest backup's packs come last, and a pass that started over would read them again.
    let work = hooked(move |call| {
        counted.store(call + 1, Ordering::SeqCst);
        if call == 0 {
            prune(&other, keep(2), false).unwrap();
        }
    });
    let checked = check(&place, &work).unwrap();
    assert_eq!((checked.whole, checked.damage), (vec![3, 4], vec![]));
    let packs = subject.path("place/packs").read_dir().unwrap().count() as u64;
    assert!(read.load(Ordering::SeqCst) <= packs + 1);
}

pub fn lease(snapshot: Snapshot, place: &Place) {
    let holder = Holder::admitted(place, "node", &snapshot).unwrap();
    let covered = Some(Covered::new(snapshot.info(), snapshot.head(), SystemTime::now()));
    assert!(Lease { holder, covered, map: Vec::new() }.succeed(place, 0).unwrap());
}

#[test]
fn a_newest_record_that_has_gone_missing_is_damage() {
    let mut subject = Subject::new(1, 2);
    let place = subject.folder();
    for _ in 0..2 {
        subject.work(3);
        subject.backup(&place);
    }
    lease(subject.snapshot(), &place);
    let record = "backups/0000000002.backup";
    std::fs::remove_file(subject.path("place").join(record)).unwrap();
    let refused = subject.try_restore(&place, None);
    assert!(matches!(&refused, Err(Error::Damaged { object, .. }) if object == record));
    assert_eq!(check(&place, &Work::default()).unwrap().damage[0].object, record);

    let by_number = Target { backup: Some(1), seq: None };
    restore(&place, by_number, &subject.path("restored"), &Work::default()).unwrap();
    subject.backup(&place);
    assert_eq!(subject.try_restore(&place, None).unwrap(), 6);
}

#[test]
fn a_lease_is_renewed_with_keys_that_may_not_delete() {
    let (subject, place) = (Subject::new(1, 2), without_deletes(&Arc::default()));
    let holder = Holder::admitted(&place, "node", &subject.snapshot()).unwrap();
    let lease = Lease { holder, covered: None, map: Vec::new() };
    (0..4).for_each(|last| assert!(lease.succeed(&place, last).unwrap()));
}

#[test]
fn a_new_epoch_s_first_record_that_has_gone_missing_is_damage() {
    let ((subject, place), work) = (scene(), Work::default());
    let next = subject.path("next");
    restore(&place, Target::default(), &next, &work).unwrap();
    back_up(&next, &place, true).unwrap();
    lease(Observer::open(&next).unwrap().snapshot().unwrap(), &place);
    assert_eq!(check(&place, &work).unwrap().damage, []);
    let record = "backups/0000000002.backup";
    std::fs::remove_file(subject.path("place").join(record)).unwrap();
    assert_eq!(check(&place, &work).unwrap().damage[0].object, record);
    subject.try_restore(&place, None).unwrap_err();
}

#[test]
fn a_copy_that_was_rebuilt_after_a_purge_needs_nothing_that_has_the_value_either() {
    let (mut subject, secret) = (Subject::new(1, 2), noise(7, 600));
    let (place, rebuilt) = (subject.folder(), subject.path("rebuilt"));
    subject.commit(Commit::new().put(0, "secret", secret.clone()).put(1, "other", "v"));
    subject.backup(&place);
    subject.commit(Commit::new().delete(0, "secret"));
    assert!(subject.store.purge(Some(0)).unwrap().held_by.is_empty());
    image::copy(&image::Source::new(subject.snapshot()), &Env::os(&rebuilt), &[]).unwrap();
    let snapshot = Observer::open(&rebuilt).unwrap().snapshot().unwrap();
    backup(snapshot, &place, Scope { take_over: true, ..NO_HISTORY }, &Work::default()).unwrap();
    prune(&place, keep(1), false).unwrap();
    assert!(!holds(&subject.path("place"), &secret));
}

#[test]
fn the_packs_of_a_first_backup_that_a_purge_interrupted_are_not_used() {
    let (mut subject, secret) = (Subject::new(1, 2), noise(7, 600));
    let place = subject.folder();
    subject.commit(Commit::new().put(0, "secret", secret.clone()).put(1, "other", "v"));
    subject.store.compact(None).unwrap();
    subject.try_backup(&place, NO_HISTORY).unwrap();
    // As if it had been killed just before its record.
    std::fs::remove_file(subject.path("place/backups/0000000001.backup")).unwrap();
    assert!(holds(&subject.path("place"), &secret));
    subject.commit(Commit::new().delete(0, "secret"));
    assert!(subject.store.purge(Some(0)).unwrap().held_by.is_empty());
    subject.try_backup(&place, NO_HISTORY).unwrap();
    prune(&place, keep(1), false).unwrap();
    assert!(!holds(&subject.path("place"), &secret));
}

#[test]
fn a_restored_store_that_was_purged_copies_no_history_from_the_earlier_line() {
    let (mut subject, secret) = (Subject::new(1, 2), noise(7, 600));
    let (place, next) = (subject.folder(), subject.path("next"));
    subject.commit(Commit::new().put(0, "secret", secret.clone()));
    subject.commit(Commit::new().delete(0, "secret"));
    subject.commit(Commit::new().put(1, "mistake", "v"));
    subject.backup(&place);
    restore(&place, Target { seq: Some(2), backup: None }, &next, &Work::default()).unwrap();
    let store = Store::open(&next, Options::default()).unwrap();
    assert!(store.purge(None).unwrap().held_by.is_empty());
    store.commit(Commit::new().put(1, "later", "v")).unwrap();
    store.close().unwrap();
    back_up(&next, &place, true).unwrap();
    prune(&place, keep(1), false).unwrap();
    assert!(!holds(&subject.path("place"), &secret));
}

#[test]
fn a_prune_with_keys_that_may_not_delete_gives_up_no_backup() {
    let (mut subject, place) = (Subject::new(1, 2), without_deletes(&Arc::default()));
    for _ in 0..2 {
        subject.work(3);
        subject.backup(&place);
    }
    prune(&place, keep(1), false).unwrap_err();
    assert_eq!(check(&place, &Work::default()).unwrap().whole, [1, 2]);
}

#[test]
fn a_pack_that_is_refused_does_not_keep_the_others_from_being_read_back() {
    let mut subject = Subject::new(1, 2);
    let place = subject.folder();
    subject.commit(Commit::new().put(0, "a", noise(1, 3 << 20)).put(1, "b", noise(2, 3 << 20)));
    subject.try_backup(&place, NO_HISTORY).unwrap();
    let packs = subject.path("place/packs").read_dir().unwrap().map(|it| it.unwrap().path());
    let large = Vec::from_iter(packs.filter(|it| it.metadata().unwrap().len() > 2 << 20));
    // A link to itself fails each read, and is neither missing nor a bad sector.
    std::fs::remove_file(&large[0]).unwrap();
    std::os::unix::fs::symlink(&large[0], &large[0]).unwrap();
    std::fs::write(&large[1], "damaged").unwrap();
    let (now, cycle) = (SystemTime::now(), Duration::from_secs(1));
    assert_eq!(read_back(&place, now..now + cycle, cycle, &Work::default()).unwrap().len(), 2);
}

#[test]
fn a_replica_that_was_rebuilt_after_a_purge_uses_no_pack_of_an_interrupted_first_backup() {
    let (mut subject, secret) = (Subject::new(1, 2), noise(7, 600));
    let (place, rebuilt) = (subject.folder(), subject.path("rebuilt"));
    subject.commit(Commit::new().put(0, "secret", secret.clone()).put(1, "other", "v"));
    subject.store.compact(None).unwrap();
    subject.try_backup(&place, NO_HISTORY).unwrap();
    std::fs::remove_file(subject.path("place/backups/0000000001.backup")).unwrap();
    subject.commit(Commit::new().delete(0, "secret"));
    assert!(subject.store.purge(Some(0)).unwrap().held_by.is_empty());
    image::copy(&image::Source::new(subject.snapshot()), &Env::os(&rebuilt), &[]).unwrap();
    let (replica, _log) = Store::open_replica(Env::os(&rebuilt), Options::default(), drop).unwrap();
    replica.close().unwrap();
    let snapshot = Observer::open(&rebuilt).unwrap().snapshot().unwrap();
    backup(snapshot, &place, NO_HISTORY, &Work::default()).unwrap();
    prune(&place, keep(1), false).unwrap();
    assert!(!holds(&subject.path("place"), &secret));
}

#[test]
fn a_replica_that_was_filled_after_a_purge_copies_no_history_that_would_outlast_the_earlier_line() {
    let (mut subject, secret) = (Subject::new(1, 2), noise(7, 600));
    let (place, [next, peer]) = (subject.folder(), ["next", "peer"].map(|it| subject.path(it)));
    subject.commit(Commit::new().put(0, "secret", secret.clone()));
    subject.commit(Commit::new().delete(0, "secret"));
    subject.commit(Commit::new().put(1, "mistake", "v"));
    subject.backup(&place);
    restore(&place, Target { seq: Some(2), backup: None }, &next, &Work::default()).unwrap();
    let store = Store::open(&next, Options::default()).unwrap();
    assert!(store.purge(None).unwrap().held_by.is_empty());
    store.close().unwrap();
    let purged = Observer::open(&next).unwrap().snapshot().unwrap();
    image::copy(&image::Source::new(purged), &Env::os(&peer), &[]).unwrap();
    put(&peer, "later");
    let (replica, _log) = Store::open_replica(Env::os(&peer), Options::default(), drop).unwrap();
    replica.close().unwrap();
    back_up(&peer, &place, true).unwrap();
    prune(&place, keep(1), false).unwrap();
    assert!(!holds(&subject.path("place"), &secret));
}

#[test]
fn a_take_over_that_fails_does_not_hide_a_missing_record() {
    let mut subject = Subject::new(1, 2);
    let place = subject.folder();
    subject.work(3);
    subject.backup(&place);
    subject.work(3);
    // Only the lease knows of a second backup, as in a place of release 0.4.0.
    lease(subject.snapshot(), &place);
    let (packs, aside) = (subject.path("place/packs"), subject.path("aside"));
    std::fs::rename(&packs, &aside).unwrap();
    std::os::unix::fs::symlink("nowhere", &packs).unwrap();
    subject.try_backup(&place, Scope { take_over: true, ..Scope::default() }).unwrap_err();
    std::fs::remove_file(&packs).and_then(|()| std::fs::rename(aside, packs)).unwrap();
    assert_eq!(Lease::read(&place).unwrap().0, 2);
    assert!(matches!(subject.try_restore(&place, None), Err(Error::Damaged { .. })));
}

#[test]
fn the_first_backup_after_a_compaction_needs_nothing_that_has_the_value_even_if_idle() {
    for is_owed_first in [false, true] {
        let (mut subject, secret) = (Subject::new(1, 64), noise(7, 600));
        let (place, work) = (subject.folder(), Work { jobs: 1, ..Work::default() });
        let back_up =
            |it: &Subject| backup(it.snapshot(), &place, NO_HISTORY, &work).unwrap().number;
        let others = (1..64).fold(Commit::new(), |all, shard| all.put(shard, "stays", "v"));
        subject.commit(others.put(0, "secret", secret.clone()));
        subject.store.compact(None).unwrap();
        subject.commit(Commit::new().delete(0, "secret"));
        if is_owed_first {
            subject.store.defer_compactions(true);
            subject.store.owe_compaction(&[0].into()).unwrap();
        }
        back_up(&subject);
        assert!(holds(&subject.path("place"), &secret));
        subject.store.compact(Some(0)).unwrap();
        assert_eq!([back_up(&subject), back_up(&subject)], [2, 2]);
        prune(&place, keep(1), false).unwrap();
        assert!(!holds(&subject.path("place"), &secret));
        subject.try_restore(&place, None).unwrap();
    }
}

#[test]
fn a_deleted_value_leaves_a_shared_pack_with_no_purge() {
    let (mut subject, secret) = (Subject::new(1, 64), noise(7, 600));
    let place = subject.folder();
    let others = (1..64).fold(Commit::new(), |all, shard| all.put(shard, "stays", "v"));
    subject.commit(others.put(0, "secret", secret.clone()));
    subject.store.compact(None).unwrap();
    backup(subject.snapshot(), &place, NO_HISTORY, &Work { jobs: 1, ..Work::default() }).unwrap();
    subject.commit(Commit::new().delete(0, "secret"));
    subject.store.compact(Some(0)).unwrap();
    for n in 0..96 {
        subject.commit(Commit::new().put(2, "busy", noise(n, 8)));
        subject.try_backup(&place, NO_HISTORY).unwrap();
    }
    prune(&place, keep(1), false).unwrap();
    assert!(!holds(&subject.path("place"), &secret));
    subject.try_restore(&place, None).unwrap();
}
