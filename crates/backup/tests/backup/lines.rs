//! A place follows one owner and one line of history.

use std::path::Path;
use std::process::Command;
use std::time::{Duration, SystemTime};

use shardroot_backup::{
    Holder, Lease, Made, Place, Restart, Result, Scope, Target, Work, backup, origin_of, restore,
};
use shardroot_store::disk::Files;
use shardroot_store::env::Env;
use shardroot_store::format::Label;
use shardroot_store::observer::Observer;
use shardroot_store::{Commit, Options, Store};

use crate::support::{Subject, assert_invalid};

pub fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
}

pub fn put(dir: &Path, key: &'static str) {
    let store = Store::open(dir, Options::default()).unwrap();
    store.commit(Commit::new().put(0, key, "v")).unwrap();
    store.close().unwrap();
}

pub fn back_up(dir: &Path, place: &Place, take_over: bool) -> Result<Made> {
    let scope = Scope { take_over, ..Scope::default() };
    backup(Observer::open(dir).unwrap().snapshot().unwrap(), place, scope, &Work::default())
}

/// Puts an `old` copy back, in the same directory.
pub fn roll_back(dir: &Path, old: &Path) {
    for part in ["commits", "manifests", "logs", "tables"] {
        std::fs::remove_dir_all(dir.join(part)).unwrap();
    }
    copy(old, dir);
}

pub fn end_history(dir: &Path) {
    let store = Store::open(dir, Options::default()).unwrap();
    store.commit(Commit::new()).unwrap();
    assert!(store.purge(None).unwrap().held_by.is_empty());
    store.close().unwrap();
}

/// A closed store with one backup, at seq 3.
pub fn scene() -> (Subject, Place) {
    let mut subject = Subject::new(1, 2);
    let place = subject.folder();
    subject.work(3);
    subject.backup(&place);
    subject.store.close().unwrap();
    (subject, place)
}

pub fn seat(dir: &Path, partition: u32, generation: u64) {
    seat_with(dir, Label { cluster: 7, partition, generation, origin: None });
}

/// Seats `dir` in a partition of `cluster` that was founded on `founder`.
pub fn seat_from(dir: &Path, cluster: u64, founder: &Path) {
    let epoch = Observer::open(founder).unwrap().snapshot().unwrap().info().epoch;
    let origin = Some(origin_of(founder, epoch).unwrap());
    seat_with(dir, Label { cluster, partition: 0, generation: 0, origin });
}

fn seat_with(dir: &Path, label: Label) {
    let files = Files::new(Env::os(dir).disk, 1);
    label.write(&files).unwrap();
    std::fs::write(dir.join("member"), "").unwrap();
}

#[test]
fn a_copy_or_a_restore_that_continues_the_last_backup_does_not_take_the_place() {
    let (subject, place) = scene();
    let [real, copied, restored, moved] =
        ["store", "copied", "restored", "moved"].map(|name| subject.path(name));
    copy(&real, &copied);
    restore(&place, Target::default(), &restored, &Work::default()).unwrap();
    for other in [&copied, &restored] {
        put(other, "test");
        assert_invalid(back_up(other, &place, false), "another copy of this store");
    }
    put(&real, "real");
    std::fs::rename(&real, &moved).unwrap();
    assert_eq!(back_up(&moved, &place, false).unwrap().from_seq, 3);

    assert_eq!(back_up(&restored, &place, true).unwrap().number, 3);
    put(&restored, "more");
    assert_eq!(back_up(&restored, &place, false).unwrap().from_seq, 4);
    assert_invalid(back_up(&moved, &place, false), "another copy of this store");
}

#[test]
fn a_directory_that_was_rolled_back_and_went_on_is_refused() {
    let (subject, place) = scene();
    let [real, old] = ["store", "old"].map(|name| subject.path(name));
    copy(&real, &old);
    put(&real, "lost");
    back_up(&real, &place, false).unwrap();
    roll_back(&real, &old);
    // At the last backup's seq, and then past it.
    for key in ["one", "two"] {
        put(&real, key);
        assert_invalid(back_up(&real, &place, false), "other commits up to seq 4");
    }
}

#[test]
fn a_partition_owns_its_place_through_any_node_and_into_later_generations() {
    let (subject, place) = scene();
    let [first, peer, next] = ["store", "peer", "next"].map(|name| subject.path(name));
    put(&first, "k");
    seat(&first, 5, 0);
    let before = back_up(&first, &place, false).unwrap();
    copy(&first, &peer);
    put(&peer, "k");
    let (replica, _log) = Store::open_replica(Env::os(&peer), Options::default(), drop).unwrap();
    replica.close().unwrap();
    let made = back_up(&peer, &place, false).unwrap();
    assert_eq!((made.number, made.from_seq), (before.number + 1, before.head.seq));

    let restored = restore(&place, Target::default(), &next, &Work::default()).unwrap();
    assert_eq!(restored.partition, Some(5));
    assert_invalid(back_up(&next, &place, false), "another copy of this store");
    seat(&next, 6, 1);
    assert_invalid(back_up(&next, &place, false), "another partition");
    seat(&next, 5, 1);
    back_up(&next, &place, false).unwrap();
    assert_invalid(back_up(&peer, &place, false), "from after this partition was recovered");
}

#[test]
fn a_partition_inherits_the_place_of_its_founder_and_not_of_the_founder_s_original() {
    let (subject, place) = scene();
    let [real, peer, copied] = ["store", "peer", "copied"].map(|name| subject.path(name));
    for (dir, cluster, founder) in [(&peer, 7, &real), (&copied, 8, &copied)] {
        copy(&real, dir);
        put(dir, "k");
        seat_from(dir, cluster, founder);
    }
    std::fs::remove_dir_all(&real).unwrap();
    assert_invalid(back_up(&copied, &place, false), "another copy of this store");
    assert_eq!(back_up(&peer, &place, false).unwrap().from_seq, 3);
}

#[test]
fn a_partition_inherits_nothing_that_its_founder_s_directory_holds_later() {
    let (subject, place) = scene();
    let [real, peer] = ["store", "peer"].map(|name| subject.path(name));
    copy(&real, &peer);
    seat_from(&peer, 7, &real);
    let empty = Command::new("find").arg(&real).args(["-mindepth", "1", "-delete"]).status();
    assert!(empty.unwrap().success());
    restore(&place, Target::default(), &real, &Work::default()).unwrap();
    back_up(&real, &place, true).unwrap();
    assert_invalid(back_up(&peer, &place, false), "another copy of this store");
}

#[test]
fn a_time_after_the_last_backup_of_a_line_is_refused() {
    let (subject, place) = scene();
    let [real, next] = ["store", "next"].map(|name| subject.path(name));
    put(&real, "never backed up");
    let time = SystemTime::now();
    assert_invalid(Target::at(&place, time), "make a new backup first");
    std::thread::sleep(Duration::from_millis(1100));
    restore(&place, Target::default(), &next, &Work::default()).unwrap();
    back_up(&next, &place, true).unwrap();
    assert_invalid(Target::at(&place, time), "--backup 1 from before it, or --backup 2");
}

#[test]
fn a_folder_that_goes_away_is_not_made_again() {
    let mut subject = Subject::new(1, 2);
    let place = subject.folder();
    subject.work(3);
    let holder = Holder::admitted(&place, "node", &subject.snapshot()).unwrap();
    std::fs::rename(subject.path("place"), subject.path("unmounted")).unwrap();
    Lease { holder, covered: None, map: Vec::new() }.succeed(&place, 0).unwrap_err();
    subject.try_backup(&place, Scope::default()).unwrap_err();
    assert!(!subject.path("place").exists());
}

#[test]
fn a_directory_that_was_rolled_back_is_refused_once_its_history_is_gone_too() {
    // By a shard that has not changed since, and by its dates when every shard has.
    for (lost_shard, is_replica) in [(1, false), (0, false), (0, true)] {
        let (subject, place) = scene();
        let [real, old] = ["store", "old"].map(|name| subject.path(name));
        copy(&real, &old);
        let store = Store::open(&real, Options::default()).unwrap();
        for _ in 0..2 {
            store.commit(Commit::new().put(lost_shard, "lost", "v")).unwrap();
        }
        store.close().unwrap();
        back_up(&real, &place, false).unwrap();
        roll_back(&real, &old);
        std::thread::sleep(Duration::from_millis(1100 * u64::from(lost_shard == 0)));
        put(&real, "one");
        std::thread::sleep(Duration::from_millis(1100 * u64::from(lost_shard == 0)));
        ["two", "three"].into_iter().for_each(|key| put(&real, key));
        end_history(&real);
        if is_replica {
            let (replica, _log) =
                Store::open_replica(Env::os(&real), Options::default(), drop).unwrap();
            replica.close().unwrap();
        }
        assert_invalid(back_up(&real, &place, false), "other commits up to seq 5");
    }
}

#[test]
fn a_copy_of_a_partition_s_only_node_does_not_take_the_place() {
    let (subject, place) = scene();
    let [real, copied] = ["store", "copied"].map(|name| subject.path(name));
    seat_from(&real, 7, &real);
    back_up(&real, &place, false).unwrap();
    copy(&real, &copied);
    put(&copied, "only a test");
    assert_invalid(back_up(&copied, &place, false), "another copy of this store");
    put(&real, "real");
    back_up(&real, &place, false).unwrap();
}

#[test]
fn a_restore_into_the_owner_s_own_directory_must_take_the_place_over() {
    let (subject, place) = scene();
    let real = subject.path("store");
    let empty = Command::new("find").arg(&real).args(["-mindepth", "1", "-delete"]).status();
    assert!(empty.unwrap().success());
    restore(&place, Target::default(), &real, &Work::default()).unwrap();
    assert_invalid(back_up(&real, &place, false), "another copy of this store");
}

#[test]
fn a_partition_that_was_recreated_empty_goes_on_in_its_place() {
    let (subject, place) = scene();
    let [old, new] = ["store", "new"].map(|name| subject.path(name));
    seat(&old, 5, 0);
    back_up(&old, &place, false).unwrap();
    Store::open(&new, Options::creating()).unwrap().close().unwrap();
    put(&new, "k");
    seat(&new, 5, 0);
    assert_invalid(back_up(&new, &place, false), "another store");
    seat(&new, 5, 1);
    let made = back_up(&new, &place, false).unwrap();
    assert_eq!(Target::default().find(&place).unwrap().unwrap().head, made.head);
    assert_invalid(back_up(&old, &place, false), "from after this partition was recovered");
}

#[test]
fn a_rollback_by_one_commit_is_seen_by_its_date() {
    let (subject, place) = scene();
    let [real, old] = ["store", "old"].map(|name| subject.path(name));
    copy(&real, &old);
    put(&real, "lost");
    back_up(&real, &place, false).unwrap();
    roll_back(&real, &old);
    std::thread::sleep(Duration::from_millis(1100));
    ["one", "two"].into_iter().for_each(|key| put(&real, key));
    end_history(&real);
    assert_invalid(back_up(&real, &place, false), "other commits up to seq 4");
}

#[test]
fn a_restart_stands_until_a_backup_of_its_generation_or_a_take_over() {
    let (subject, place) = scene();
    let dir = subject.path("store");
    seat(&dir, 0, 0);
    back_up(&dir, &place, false).unwrap();
    let undone = || {
        let found = Target::default().find(&place).unwrap().unwrap();
        Restart::all(&place, 7).unwrap().iter().any(|it| it.has_undone(&found))
    };
    let newest = Target::default().find(&place).unwrap().unwrap().head;
    // One from the newest root undoes nothing, and a drill has another cluster.
    Restart::new(7, 1, Some(newest)).note(&place).unwrap();
    Restart::new(8, 1, None).note(&place).unwrap();
    assert!(!undone() && Restart::all(&place, 8).unwrap().is_empty());
    // The old nodes may only be out of reach.
    put(&dir, "old nodes");
    back_up(&dir, &place, false).unwrap();
    assert!(undone());
    back_up(&dir, &place, true).unwrap();
    assert!(!undone());
    Restart::new(7, 2, None).note(&place).unwrap();
    assert!(undone());
    seat(&dir, 0, 2);
    back_up(&dir, &place, false).unwrap();
    assert!(!undone());
}
