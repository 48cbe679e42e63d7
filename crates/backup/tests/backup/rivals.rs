//! Work that other backups and prunes outrun, or that could cost the last sound backup.

use std::sync::Arc;

use futures_util::StreamExt;
use object_store::ObjectStore;
use object_store::memory::InMemory;
use parking_lot::Mutex;
use shardroot_backup::{Error, Scope, backup, check, prune};
use shardroot_store::Commit;

use crate::faulty::{plain, refusing};
use crate::support::{Subject, assert_invalid, keep, noise};
use crate::upkeep::{NO_HISTORY, holds, hooked};

#[test]
fn a_prune_gives_up_no_backup_for_a_newest_whose_pack_is_refused() {
    let (mut subject, objects) = (Subject::new(1, 2), Arc::<InMemory>::default());
    subject.work(3);
    subject.backup(&plain(&objects));
    subject.commit(Commit::new().put(0, "large", noise(1, 3 << 20)));
    subject.try_backup(&plain(&objects), NO_HISTORY).unwrap();
    let listing = objects.list(None).map(|it| it.unwrap().location.to_string()).collect();
    let mut packs: Vec<String> = tokio::runtime::Runtime::new().unwrap().block_on(listing);
    packs.retain(|name| name.starts_with("packs/0000000002-"));
    assert!(packs.len() > 1, "one describes it, and one has the value");
    for pack in packs {
        let place = refusing(&objects, pack.leak());
        let pruned = prune(&place, keep(1), false);
        assert!(matches!(pruned, Err(Error::Refused { .. })), "{pruned:?}");
        subject.try_restore(&place, Some(2)).unwrap();
    }
    assert_eq!(prune(&plain(&objects), keep(1), false).unwrap().removed, [1]);
}

#[test]
fn a_check_that_no_backup_outlasts_ends_and_says_so() {
    let mut subject = Subject::new(1, 2);
    let (place, other) = (subject.folder(), subject.folder());
    let renew = move |subject: &mut Subject| {
        let seq = subject.model.seq();
        subject.commit(Commit::new().put(0, "k", noise(seq, 3 << 20)));
        subject.store.compact(None).unwrap();
        subject.try_backup(&other, Scope { full: true, ..NO_HISTORY }).unwrap();
        prune(&other, keep(1), false).unwrap();
    };
    renew(&mut subject);
    let subject = Mutex::new(subject);
    let work = hooked(move |call| {
        assert!(call < 10, "it does not end");
        std::thread::scope(|scope| scope.spawn(|| renew(&mut subject.lock())).join().unwrap());
    });
    assert_invalid(check(&place, &work), "faster than this check");
}

#[test]
fn a_full_backup_that_another_has_given_up_starts_again_with_none_of_its_packs() {
    let (mut subject, secret) = (Subject::new(1, 2), noise(7, 600));
    let (place, other) = (subject.folder(), subject.folder());
    subject.commit(Commit::new().put(0, "secret", secret.clone()).put(1, "k", noise(1, 3 << 20)));
    subject.commit(Commit::new().delete(0, "secret"));
    subject.store.compact(None).unwrap();
    let (snapshot, subject) = (subject.snapshot(), Arc::new(Mutex::new(subject)));
    let schedule = subject.clone();
    let work = hooked(move |call| {
        if call == 0 {
            // A mark alone, since a purge would wait for this pin.
            let subject = schedule.lock();
            std::fs::write(subject.path("store/1.purged"), []).unwrap();
            let after_purge = || subject.try_backup(&other, NO_HISTORY).unwrap();
            std::thread::scope(|scope| scope.spawn(after_purge).join().unwrap());
        }
    });
    let made = backup(snapshot, &place, Scope { full: true, ..Scope::default() }, &work).unwrap();
    assert_eq!(made.number, 2);
    assert!(holds(&subject.lock().path("place"), &secret), "its first try had copied the history");

    let subject = subject.lock();
    prune(&place, keep(1), false).unwrap();
    let mut packs = subject.path("place/packs").read_dir().unwrap();
    assert!(packs.all(|it| it.unwrap().file_name().to_str().unwrap().starts_with("10000000002-")));
    assert!(!holds(&subject.path("place"), &secret));
    subject.try_restore(&place, None).unwrap();
}
