//! Reading a few shards of a backup.

use std::time::{Duration, Instant};

use shardroot_backup::{Target, Work, extract};
use shardroot_store::{Commit, Scan};

use crate::support::Subject;

#[test]
fn an_extract_has_just_its_shards_keys_and_versions_at_any_root() {
    let mut subject = Subject::new(3, 8);
    let place = subject.folder();
    for _ in 0..3 {
        subject.work(120);
        subject.backup(&place);
        subject.store.compact(Some(2)).unwrap();
    }
    for (&seq, model) in subject.roots.iter().step_by(30) {
        let (target, dir) = (Target { backup: None, seq: Some(seq) }, tempfile::tempdir().unwrap());
        let found = extract(&place, target, 1..4, dir.path(), &Work::default()).unwrap().snapshot;
        for all in (1..4).map(Scan::all) {
            assert!(found.scan(all.clone()).unwrap() == model.scan(&all), "{all:?} at {seq}");
        }
        assert!(found.written_shards().iter().all(|shard| (1..4).contains(shard)));
    }
}

/// Bug 1844.
#[test]
fn an_extract_has_the_ages_of_the_backup_that_covers_it() {
    let mut subject = Subject::new(3, 2);
    let (place, put) = (subject.folder(), || Commit::new().put(0, "k", ""));
    subject.backup(&place);
    let began = Instant::now();
    subject.commit(put());
    let seq = subject.store.head().seq;
    while subject.store.seq_older_than(Duration::from_secs(1)) < seq {
        std::thread::sleep(Duration::from_millis(100));
    }
    subject.commit(put());
    // An observer has the ages of the last checkpoint.
    subject.store.checkpoint().unwrap();
    subject.backup(&place);
    let (target, dir) = (Target { backup: None, seq: Some(seq) }, tempfile::tempdir().unwrap());
    let age = extract(&place, target, 0..1, dir.path(), &Work::default()).unwrap().ages.of(seq);
    assert!(!age.is_zero() && age <= began.elapsed(), "{age:?}");
}
