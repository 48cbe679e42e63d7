//! Restores to a time or a `seq` around a store's own restore, and of a store that is idle.

use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, SystemTime};

use shardroot_backup::{Place, Target, Work, prune, restore};
use shardroot_store::observer::Observer;

use crate::lines::{back_up, put, scene};
use crate::support::{Subject, assert_invalid, keep};
use crate::upkeep::lease;

/// A time that is well after the last commit, and well before the next backup.
fn idle_moment() -> SystemTime {
    sleep(Duration::from_millis(50));
    let time = SystemTime::now();
    sleep(Duration::from_millis(1100));
    time
}

fn restore_seq(place: &Place, seq: u64, dir: &Path) {
    restore(place, Target { seq: Some(seq), backup: None }, dir, &Work::default()).unwrap();
}

#[test]
fn a_restored_root_does_not_answer_for_a_time_before_its_restore() {
    let (subject, place) = scene();
    let [first, second] = ["store", "second"].map(|name| subject.path(name));
    put(&first, "true at that time");
    let time = idle_moment();
    back_up(&first, &place, false).unwrap();
    restore_seq(&place, 3, &second);
    back_up(&second, &place, true).unwrap();
    assert_eq!(Target::at(&place, time).unwrap().seq, Some(4));
    prune(&place, keep(1), false).unwrap();
    assert_invalid(Target::at(&place, time), "no backup has the commits of that time");
}

#[test]
fn a_backup_that_finds_the_store_unchanged_covers_the_time_since_the_last() {
    let (subject, place) = scene();
    let [first, second] = ["store", "second"].map(|name| subject.path(name));
    let time = idle_moment();
    assert_eq!(back_up(&first, &place, false).unwrap().bytes_copied, 0);
    assert_eq!(Target::at(&place, time).unwrap().seq, Some(3));

    // Also once a restore has gone back too far.
    restore_seq(&place, 1, &second);
    back_up(&second, &place, true).unwrap();
    idle_moment();
    back_up(&second, &place, false).unwrap();
    assert_eq!(Target::at(&place, time).unwrap().seq, Some(3));
}

#[test]
fn the_roots_between_a_restore_and_its_first_backup_can_be_restored() {
    // From a backup's own root, and from one inside its history.
    for restored_seq in [3, 2] {
        let (subject, place) = scene();
        let [second, by_seq] = ["second", "by seq"].map(|name| subject.path(name));
        restore_seq(&place, restored_seq, &second);
        put(&second, "good");
        let (good, time) = (Observer::open(&second).unwrap().poll().unwrap().head, idle_moment());
        put(&second, "a mistake");
        back_up(&second, &place, true).unwrap();
        restore_seq(&place, good.seq, &by_seq);
        assert_eq!(Observer::open(&by_seq).unwrap().poll().unwrap().head, good);
        assert_eq!(Target::at(&place, time).unwrap().find(&place).unwrap().unwrap().head, good);
    }
}

#[test]
fn a_restore_that_was_interrupted_at_its_very_end_is_finished_by_the_next() {
    let (subject, place) = scene();
    let dir = subject.path("restored");
    let first = restore(&place, Target::default(), &dir, &Work::default()).unwrap();
    std::fs::create_dir(dir.join("restoring")).unwrap();
    let other = Target { seq: Some(2), backup: None };
    assert_invalid(restore(&place, other, &dir, &Work::default()), "new or empty directory");
    let again = restore(&place, Target::default(), &dir, &Work::default()).unwrap();
    assert_eq!((again.head, again.info), (first.head, first.info));
    assert!(!dir.join("restoring").exists());
}

#[test]
fn a_take_over_keeps_the_idle_time_that_only_the_lease_knew_of() {
    let (subject, place) = scene();
    let [first, second] = ["store", "second"].map(|name| subject.path(name));
    let time = idle_moment();
    lease(Observer::open(&first).unwrap().snapshot().unwrap(), &place);
    restore_seq(&place, 1, &second);
    back_up(&second, &place, true).unwrap();
    assert_eq!(Target::at(&place, time).unwrap().seq, Some(3));
}

#[test]
fn a_time_before_the_first_backup_of_an_empty_store_is_refused() {
    let time = SystemTime::now() - Duration::from_hours(1);
    let mut subject = Subject::new(1, 2);
    let place = subject.folder();
    subject.backup(&place);
    subject.work(3);
    subject.backup(&place);
    assert_invalid(Target::at(&place, time), "before the store's first commit");
}
