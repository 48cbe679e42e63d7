//! What becomes of the last returned root, once a checkpoint has passed it.

use std::collections::BTreeSet;

use shardroot_sim::Survival;
use shardroot_store::env::Pool;
use shardroot_store::format::Name;
use shardroot_store::observer::Observer;
use shardroot_store::{Commit, Error, Head, Identity, Options, Store, audit};

use super::SECOND;
use crate::node::{MINUTE, Node};
use crate::roomy_options;

const SECRET: &[u8] = b"a secret";
const AGE: std::time::Duration = MINUTE.saturating_mul(5);

fn options() -> Options {
    Options { history: Some(1 << 30), history_age: Some(AGE), ..roomy_options(3, 1 << 20) }
}

/// Its space is worth a merge.
fn large_secret() -> Vec<u8> {
    let mut rng = fastrand::Rng::with_seed(1);
    let noise = std::iter::repeat_with(|| rng.u8(..)).take(100_000);
    SECRET.iter().copied().chain(noise).collect()
}

/// For each way that a root goes unreturned: a store whose secret was deleted so a minute ago, and
/// the last root that it returned.
fn stores(options: Options) -> impl Iterator<Item = (Node, Head)> {
    let ways: [fn(&mut Node); 3] = [
        |node| drop(node.store.commit_async(Commit::new().delete(0, "key"))),
        |node| {
            node.store.commit(Commit::new().delete(0, "key")).unwrap();
            node.machine.power_loss(Survival::Nothing);
            node.reopen();
        },
        |_| {},
    ];
    ways.into_iter().zip([1000 * MINUTE, 1000 * MINUTE, SECOND]).map(move |(way, life)| {
        let mut node = Node::new(options.clone());
        node.store.commit(Commit::new().set_retention("key", life)).unwrap();
        node.store.commit(Commit::new().put(0, "key", large_secret())).unwrap();
        let returned = node.store.head();
        way(&mut node);
        node.world.run_for(MINUTE);
        assert_eq!(node.store.get(0, "key").unwrap(), None);
        (node, returned)
    })
}

fn is_on_disk(node: &Node) -> bool {
    let disk = node.machine.disk();
    let mut files = disk.files().into_iter().flat_map(|path| disk.read(path));
    files.any(|bytes| bytes.windows(SECRET.len()).any(|it| it == SECRET))
}

fn assert_kept(observer: &Observer, returned: Head) {
    let found = observer.get(0, b"key").unwrap();
    assert_eq!((found.status.head, found.status.stale.is_some()), (returned, true));
    assert!(found.value.unwrap().value.starts_with(SECRET));
}

fn assert_refused(observer: &Observer, returned: Head) {
    let status = observer.poll().unwrap();
    assert_eq!((status.head, status.stale.is_some()), (returned, true));
    let found = observer.get(0, b"key").map(|found| found.status);
    let is_clear = matches!(&found, Err(Error::Unavailable(why)) if why.contains("no longer kept"));
    assert!(is_clear, "{found:?}");
}

fn assert_no_write(node: &Node, deed: impl FnOnce()) {
    let ((), mut calls) = node.process.trace(|| {
        deed();
        node.world.run_for(MINUTE + 10 * SECOND);
    });
    calls.retain(|call| call.kind.changes_disk());
    assert_eq!(calls, []);
}

#[test]
fn it_is_readable_through_crashes_and_closes_until_the_age_of_history() {
    for (mut node, returned) in stores(options()) {
        assert_kept(&node.observer(), returned);
        node.machine.power_loss(Survival::Nothing);
        let old = node.observer();
        assert_kept(&old, returned);
        node.reopen();
        node.store.close().unwrap();
        assert_kept(&node.observer(), returned);
        node.reopen();
        node.world.run_for(AGE - 2 * MINUTE);
        assert_kept(&old, returned);

        node.world.run_for(4 * MINUTE);
        assert_refused(&old, returned);
        assert_refused(&node.observer(), returned);
        assert!(!is_on_disk(&node));
    }
}

/// Stores that deleted their secret, returned that root, and long ago saved a put that they did not.
fn stores_with_no_later_delete() -> impl Iterator<Item = (Node, Head)> {
    let cases = [(0, false), (0, true), (1 << 30, false), (1 << 30, true)];
    cases.into_iter().map(|(history, crashes)| {
        let mut node = Node::new(Options { history: Some(history), ..options() });
        node.store.commit(Commit::new().put(0, "key", SECRET)).unwrap();
        node.store.commit(Commit::new().delete(0, "key").put(1, "other", "old")).unwrap();
        let returned = node.store.head();
        drop(node.store.commit_async(Commit::new().put(1, "other", "new")));
        if crashes {
            node.world.run_for(SECOND / 2);
            node.machine.power_loss(Survival::Nothing);
            node.reopen();
        }
        node.world.run_for(2 * AGE);
        (node, returned)
    })
}

#[test]
fn it_outlasts_history_if_no_later_commit_has_deleted_anything() {
    for (mut node, returned) in stores_with_no_later_delete() {
        for _ in 0..2 {
            let (observer, disk) = (node.observer(), node.machine.disk());
            let found = observer.get(1, b"other").unwrap();
            assert_eq!(
                (found.status.head, &found.value.unwrap().value[..]),
                (returned, &b"old"[..])
            );
            let in_force = observer.files_in_force().unwrap();
            assert_eq!(audit::verify_kept(&observer, &in_force).unwrap(), []);
            for segment in disk.names().into_iter().filter(|it| matches!(it, Name::Segment { .. }))
            {
                let bytes = disk.read(segment.path()).unwrap();
                assert!(
                    !bytes.windows(SECRET.len()).any(|it| it == SECRET),
                    "history has not ended"
                );
            }
            drop(in_force);
            assert_no_write(&node, || {});
            node.machine.power_loss(Survival::Nothing);
            node.reopen();
            node.world.run_for(2 * AGE);
        }
    }
}

#[test]
fn its_manifest_cannot_stand_in_for_a_later_one_that_is_lost() {
    for (node, _) in stores_with_no_later_delete() {
        node.process.kill();
        let (names, env) = (node.machine.disk().names(), node.machine.process().env());
        let newest = names.into_iter().filter(|it| matches!(it, Name::Manifest(_))).max().unwrap();
        newest.twins().iter().for_each(|twin| env.disk.remove(&twin.path()).unwrap());
        let opened = Store::open_in(env, options()).map(|store| store.head());
        assert!(matches!(opened, Err(Error::Damaged { .. })), "{opened:?}");
    }
}

#[test]
fn a_reader_that_asks_for_all_that_is_saved_gets_it_and_returns_nothing() {
    let node = Node::new(options());
    let returned = node.store.head();
    drop(node.store.commit_async(Commit::new().put(0, "key", SECRET)));
    for wait in [SECOND / 2, MINUTE] {
        node.world.run_for(wait);
        let observer = node.observer();
        let all = observer.all_saved().unwrap();
        assert!(all.head() == node.store.head() && all.get(0, b"key").unwrap().is_some());
        assert_eq!(observer.snapshot().unwrap().head(), returned);
    }
}

#[test]
fn nothing_is_written_after_the_empty_commit_that_returns_a_root() {
    for wait in [AGE / 5, 2 * AGE] {
        for (node, _) in stores(options()) {
            let observer = node.observer();
            node.world.run_for(wait);
            assert_no_write(&node, || {});
            assert_no_write(&node, || _ = node.store.commit(Commit::new()).unwrap());
            let found = observer.get(0, b"key").unwrap();
            assert_eq!((found.status.head, found.status.stale), (node.store.head(), None));
            assert_eq!(found.value, None);
        }
    }
}

#[test]
fn a_purge_ends_it() {
    for (node, returned) in stores(options()) {
        assert_eq!(node.store.purge(None).unwrap().held_by, [""; 0]);
        assert!(!is_on_disk(&node));
        assert_refused(&node.observer(), returned);
    }
}

#[test]
fn it_takes_no_more_room_than_history_may() {
    for (node, returned) in stores(Options { history: Some(0), ..options() }) {
        assert_refused(&node.observer(), returned);
    }
    for (node, returned) in stores(options()) {
        let used = node.machine.disk().used();
        node.machine.disk().set_free(0);
        node.world.run_for(MINUTE);
        assert!(node.machine.disk().used() < used - 100_000);
        assert_refused(&node.observer(), returned);
    }
}

#[test]
fn its_end_spares_a_reader_who_has_it_and_admits_no_other() {
    for (node, returned) in stores(options()) {
        let snapshot = node.observer().snapshot().unwrap();
        node.world.run_for(2 * AGE);
        assert_refused(&node.observer(), returned);
        assert_no_write(&node, || {});
        assert!(snapshot.get(0, b"key").unwrap().is_some());
        drop(snapshot);
        node.world.run_for(5 * SECOND);
        assert!(!is_on_disk(&node));
    }
}

#[test]
fn history_expires_while_commits_keep_coming_that_nobody_waits_for() {
    for (node, returned) in stores(options()) {
        for _ in 0..4 * AGE.as_secs() {
            drop(node.store.commit_async(Commit::new().put(1, "other", "")));
            node.world.run_for(SECOND / 2);
        }
        assert!(!is_on_disk(&node));
        assert_refused(&node.observer(), returned);
    }
}

#[test]
fn a_retry_shows_observers_its_own_root_and_no_later_one() {
    let node = Node::new(options());
    let put = |number: u64| Commit {
        id: Some(Identity::new("client", number)),
        ..Commit::new().put(0, "key", number.to_string())
    };
    for number in 1..=3 {
        drop(node.store.commit_async(put(number)));
        node.world.run_for(10 * SECOND);
    }
    let old = node.observer();
    let receipt = node.store.commit(put(2)).unwrap();
    for observer in [old, node.observer()] {
        let found = observer.get(0, b"key").unwrap();
        assert_eq!((found.status.head.root, found.status.stale.is_some()), (receipt.root, true));
        assert_eq!(found.value.unwrap().value, "2");
    }
}

#[test]
fn a_root_that_goes_unreturned_during_a_compaction_keeps_nothing_from_before_it() {
    for compact in [Store::compact, Store::purge] {
        let node = Node::new(options());
        node.store.commit(Commit::new().put(0, "key", SECRET).put(0, "other", "")).unwrap();
        node.store.checkpoint().unwrap();
        node.store.commit(Commit::new().delete(0, "key")).unwrap();
        node.process.set_job_delay(Pool::Background, 20 * SECOND);
        drop(node.store.commit_async(Commit::new().put(1, "late", "")));
        let held_by = compact(&node.store, None).unwrap().held_by;
        assert!(held_by.iter().all(|it| it.contains("past commits")), "{held_by:?}");
        assert!(!node.machine.disk().names().contains(&Name::Log { shard: 0, first_seq: 1 }));
    }
}

#[test]
fn an_audit_names_damage_to_a_file_that_only_it_needs() {
    let node = Node::new(options());
    node.store.commit(Commit::new().put(0, "key", large_secret())).unwrap();
    node.store.commit(Commit::new().set_retention("key", 10 * SECOND)).unwrap();
    node.store.compact(None).unwrap();
    let disk = node.machine.disk();
    let names = disk.names().into_iter();
    let names = names.filter(|it| matches!(it, Name::Manifest(_) | Name::Table { .. }));
    let files = BTreeSet::from_iter(names.map(|it| it.path()));
    assert_eq!(files.len(), 2);
    node.world.run_for(2 * MINUTE);

    let damaged = || {
        let observer = node.observer();
        let in_force = observer.files_in_force().unwrap();
        assert_eq!(audit::verify(&in_force, drop).unwrap().damage, []);
        let damage = audit::verify_kept(&observer, &in_force).unwrap();
        BTreeSet::from_iter(damage.into_iter().map(|it| it.file))
    };
    assert!(damaged().is_empty());
    files.iter().for_each(|file| disk.flip_bit(file, disk.size(file).unwrap() / 2, 0));
    assert_eq!(damaged(), files);
    node.store.commit(Commit::new()).unwrap();
    assert!(damaged().is_empty());
}
