//! A backup that outlasts its pin keeps what it has read, and ends.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use shardroot_backup::{Error, Scope, Work, backup, prune};
use shardroot_store::env::Env;
use shardroot_store::{Commit, Options, image};

use crate::faulty::{hooked, plain};
use crate::lines::back_up;
use crate::support::{Subject, keep, noise};
use crate::upkeep::holds;

/// One job, which tells `read` of each step's bytes.
fn watched(read: impl Fn(u64) + Send + Sync + 'static) -> Work {
    let before = AtomicU64::new(0);
    let progress = move |done: u64, _| {
        // Each pin counts from 0.
        let before = before.swap(done, Ordering::SeqCst);
        read(if done > before { done - before } else { done });
    };
    Work { jobs: 1, progress: Box::new(progress), ..Work::default() }
}

/// Six tables of `bytes`, in a store that lets a reader hold no dead file and keeps little history.
fn scene(bytes: usize) -> Subject {
    let options = Options { pin_cap: Some(0), history: Some(64 << 10), ..Options::creating() };
    let mut subject = Subject::with(1, Options { shards: Some(7), ..options });
    for shard in 0..6 {
        subject.commit(Commit::new().put(shard, "k", noise(shard.into(), bytes)));
    }
    subject.store.compact(None).unwrap();
    subject
}

fn end_pins(subject: &mut Subject) {
    let pinned = subject.snapshot();
    while pinned.get(6, b"k").is_ok() {
        subject.commit(Commit::new().put(6, "k", "v"));
        subject.store.compact(Some(6)).unwrap();
    }
}

#[test]
fn a_backup_goes_on_through_lost_pins_and_reads_each_table_once() {
    let subject = Arc::new(Mutex::new(scene(100_000)));
    let (place, snapshot) = (plain(&Arc::default()), subject.lock().unwrap().snapshot());
    let (tables, meddler) = (Arc::new(AtomicU64::new(0)), subject.clone());
    let counted = tables.clone();
    let work = watched(move |bytes| {
        if bytes > 50_000 && counted.fetch_add(1, Ordering::SeqCst) % 2 == 0 {
            end_pins(&mut meddler.lock().unwrap());
        }
    });
    let scope = Scope { skip_history: true, ..Scope::default() };
    let made = backup(snapshot, &place, scope, &work).unwrap();
    let subject = subject.lock().unwrap();
    assert_eq!((made.head, tables.load(Ordering::SeqCst)), (subject.model.head(), 6));
    subject.try_restore(&place, None).unwrap();
}

#[test]
fn history_that_was_copied_under_a_lost_pin_is_kept() {
    let mut subject = Subject::with(2, Options { pin_cap: Some(0), ..Options::creating() });
    let place = plain(&Arc::default());
    subject.work(2);
    subject.backup(&place);
    subject.commit(Commit::new().put(0, "k", noise(0, 100_000)).put(1, "k", "v"));
    subject.store.compact(None).unwrap();
    let (snapshot, subject) = (subject.snapshot(), Arc::new(Mutex::new(subject)));
    let (large, meddler) = (Arc::new(AtomicU64::new(0)), subject.clone());
    let counted = large.clone();
    // The large value is read in its commit, and then in its table.
    let work = watched(move |bytes| {
        if bytes > 50_000 && counted.fetch_add(1, Ordering::SeqCst) == 1 {
            end_pins(&mut meddler.lock().unwrap());
        }
    });
    let made = backup(snapshot, &place, Scope::default(), &work).unwrap();
    assert_eq!((made.from_seq, large.load(Ordering::SeqCst)), (2, 2));
    assert!(made.head.seq > 3);
    let subject = subject.lock().unwrap();
    (2..=made.head.seq).for_each(|seq| _ = subject.try_restore(&place, Some(seq)).unwrap());
}

#[test]
fn a_backup_that_gains_nothing_gives_up() {
    let subject = Arc::new(Mutex::new(scene(100_000)));
    let snapshot = subject.lock().unwrap().snapshot();
    let work = watched(move |_| {
        let subject = &mut subject.lock().unwrap();
        (0..6).for_each(|shard| subject.commit(Commit::new().put(shard, "n", "v")));
        subject.store.compact(None).unwrap();
        end_pins(subject);
    });
    let scope = Scope { skip_history: true, ..Scope::default() };
    let result = backup(snapshot, &plain(&Arc::default()), scope, &work);
    assert!(matches!(&result, Err(Error::Store(why)) if why.to_string().contains("pin_cap")));
}

#[test]
fn a_backup_that_is_run_again_does_not_read_a_table_of_several_chunks_again() {
    let (mut subject, objects) = (Subject::new(3, 1), Arc::default());
    // The first value leaves its table just short of full.
    let commit = Commit::new().put(0, "", noise(0, (8 << 20) - 2048));
    subject.commit(commit.put(0, noise(1, 4096), noise(2, 8 << 20)));
    subject.store.compact(None).unwrap();
    let snapshot = subject.snapshot();
    assert!(snapshot.catalog().shard(0).tables.tables().any(|table| table.size > 16 << 20));
    let scope = Scope { skip_history: true, ..Scope::default() };
    // Three listings and the table's two chunks get through.
    backup(snapshot.clone(), &hooked(&objects, |it| it < 5), scope, &watched(drop)).unwrap_err();
    let work = watched(|bytes| panic!("{bytes} bytes were read again"));
    backup(snapshot, &plain(&objects), scope, &work).unwrap();
    subject.try_restore(&plain(&objects), None).unwrap();
}

#[test]
fn history_that_was_copied_before_a_purge_is_not_kept() {
    let options = Options { pin_cap: Some(0), ..Options::creating() };
    let (mut subject, secret) = (Subject::with(2, options), noise(7, 600));
    subject.commit(Commit::new().put(0, "k", noise(0, 100_000)).put(1, "secret", secret.clone()));
    subject.store.compact(None).unwrap();
    subject.commit(Commit::new().delete(1, "secret"));
    let (place, store, large) = (subject.folder(), subject.store.clone(), AtomicU64::new(0));
    // The purge ends the pin, and makes no commit.
    let work = watched(move |bytes| {
        if bytes > 50_000 && large.fetch_add(1, Ordering::SeqCst) == 1 {
            while !store.purge(Some(1)).unwrap().held_by.is_empty() {}
        }
    });
    backup(subject.snapshot(), &place, Scope::default(), &work).unwrap();
    prune(&place, keep(1), false).unwrap();
    assert!(!holds(&subject.path("place"), &secret));
}

#[test]
fn history_that_only_aged_meanwhile_is_kept_after_another_copy_s_backup() {
    let mut subject = Subject::with(2, Options { pin_cap: Some(0), ..Options::creating() });
    let (place, other) = (subject.folder(), subject.path("other"));
    subject.work(2);
    image::copy(&image::Source::new(subject.snapshot()), &Env::os(&other), &[]).unwrap();
    back_up(&other, &place, false).unwrap();
    subject.commit(Commit::new().put(0, "k", noise(0, 100_000)).put(1, "k", "v"));
    subject.store.compact(None).unwrap();
    subject.commit(Commit::new().delete(1, "k"));
    let (store, dir) = (subject.store.clone(), subject.path("store"));
    let large = AtomicU64::new(0);
    // Without its mark, a purge leaves what time does: no history, and no pin.
    let work = watched(move |bytes| {
        if bytes > 50_000 && large.fetch_add(1, Ordering::SeqCst) == 1 {
            while !store.purge(Some(1)).unwrap().held_by.is_empty() {}
            let mut files = dir.read_dir().unwrap().map(|entry| entry.unwrap().path());
            let mark = files.find(|file| file.extension().is_some_and(|it| it == "purged"));
            std::fs::remove_file(mark.unwrap()).unwrap();
        }
    });
    let scope = Scope { take_over: true, ..Scope::default() };
    assert_eq!(backup(subject.snapshot(), &place, scope, &work).unwrap().from_seq, 2);
    subject.try_restore(&place, Some(3)).unwrap();
}
