//! The clock that timers count by, after a restore.

use std::time::Duration;

use shardroot_backup::{Target, Work, backup, extract, restore};
use shardroot_store::env::Env;
use shardroot_store::observer::Observer;
use shardroot_store::{Blank, Commit, Fill, Op, Options, Store};

use crate::support::Subject;

/// Bug 1736.
#[test]
fn an_earlier_root_gets_the_latest_clock_that_any_backup_has() {
    check_clock(true);
}

/// Bug 1905.
#[test]
fn the_clock_of_a_quiet_store_counts_on_to_the_last_backup_that_found_it_unchanged() {
    check_clock(false);
}

fn check_clock(changes: bool) {
    let subject = Subject::new(1, 2);
    let (place, blanks) = (subject.folder(), [Blank::of_value(0, Fill::Now)].into());
    subject
        .store
        .commit(Commit::new().op(Op::PutWith {
            shard: 0,
            key: "k".into(),
            value: "".into(),
            blanks,
        }))
        .unwrap();
    let target = Target { backup: None, seq: Some(subject.store.head().seq) };
    let back_up = || {
        let snapshot = Observer::of_saved(&subject.store, <_>::default()).unwrap().snapshot();
        backup(snapshot.unwrap(), &place, <_>::default(), &Work::default()).unwrap()
    };
    let first = subject.store.clock().unwrap();
    back_up();
    // Longer than all that the rest takes, unless the machine is so slow that nothing shows.
    std::thread::sleep(Duration::from_secs(2));
    let mut reached = subject.store.clock().unwrap();
    if changes {
        subject.store.commit(Commit::new().delete(0, "k")).unwrap();
    } else {
        // An age counts only from its backup's end.
        reached = first + 1_000_000;
    }
    back_up();

    let (dir, scratch, work) =
        (subject.path("restored"), tempfile::tempdir().unwrap(), Work::default());
    let extracted = extract(&place, target, 0..1, scratch.path(), &work).unwrap().clock;
    restore(&place, target, &dir, &work).unwrap();
    let restored = Store::open_in(Env::os(&dir), Options::default()).unwrap().clock();
    for clock in [extracted, restored] {
        assert!((reached..=subject.store.clock().unwrap()).contains(&clock.unwrap()));
    }
}
