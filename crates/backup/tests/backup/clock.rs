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
    back_up();
    // Longer than all that the rest takes, unless the machine is so slow that nothing shows.
    std::thread::sleep(Duration::from_secs(2));
    let reached = subject.store.clock().unwrap();
    subject.store.commit(Commit::new().delete(0, "k")).unwrap();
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
