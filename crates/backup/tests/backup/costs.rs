//! What a backup copies follows what has changed.

use std::time::SystemTime;

use shardroot_backup::{Covered, Scope, prune};
use shardroot_store::Commit;
use shardroot_store::env::Env;
use shardroot_store::image;
use shardroot_store::observer::Observer;

use crate::support::{Subject, keep, noise};

const NO_HISTORY: Scope = Scope { full: false, skip_history: true, take_over: false };

#[test]
fn equal_changes_cost_about_the_same_however_many_backups_came_before() {
    let mut subject = Subject::new(1, 64);
    let place = subject.folder();
    let copied = Vec::from_iter((0..33).map(|round| {
        let put = |commit: Commit, shard| commit.put(shard, format!("{round:02}"), "v");
        subject.commit((0..64).fold(Commit::new(), put));
        subject.backup(&place).bytes_copied
    }));
    assert!(copied[32] < copied[2] * 3 / 2, "{copied:?}");
    subject.try_restore(&place, None).unwrap();
}

#[test]
fn a_few_live_bytes_do_not_keep_a_large_pack() {
    let mut subject = Subject::new(1, 2);
    let place = subject.folder();
    subject.commit(Commit::new().put(0, "k", noise(0, 1 << 20)).put(1, "k", "v"));
    subject.backup(&place);
    subject.commit(Commit::new().delete(0, "k"));
    subject.store.compact(Some(0)).unwrap();
    for _ in 0..2 {
        subject.commit(Commit::new().put(0, "small", "v"));
        subject.backup(&place);
    }
    prune(&place, keep(1), false).unwrap();
    let packs = subject.path("place/packs").read_dir().unwrap();
    assert!(packs.map(|it| it.unwrap().metadata().unwrap().len()).sum::<u64>() < 100_000);
    subject.try_restore(&place, None).unwrap();
}

#[test]
fn a_purge_does_not_cost_the_packs_that_hold_only_live_tables() {
    let mut subject = Subject::new(1, 2);
    let place = subject.folder();
    subject.commit(Commit::new().put(1, "k", noise(0, 1 << 20)));
    subject.store.compact(None).unwrap();
    subject.backup(&place);
    subject.commit(Commit::new().delete(0, "k"));
    assert!(subject.store.purge(Some(0)).unwrap().held_by.is_empty());
    assert!(subject.try_backup(&place, NO_HISTORY).unwrap().bytes_copied < 100_000);
    subject.try_restore(&place, None).unwrap();
}

#[test]
fn after_a_purge_the_copy_that_made_the_last_backup_waits_for_no_other() {
    let mut subject = Subject::new(1, 2);
    let (place, rebuilt) = (subject.folder(), subject.path("rebuilt"));
    subject.work(2);
    let covered =
        Covered::new(subject.snapshot().info(), subject.backup(&place).head, SystemTime::now());
    subject.work(2);
    assert!(subject.store.purge(None).unwrap().held_by.is_empty());
    assert!(!covered.is_nearer_to_others(&place, &subject.snapshot()).unwrap());
    image::copy(&image::Source::new(subject.snapshot()), &Env::os(&rebuilt), &[]).unwrap();
    let rebuilt = Observer::open(rebuilt).unwrap().snapshot().unwrap();
    assert!(covered.is_nearer_to_others(&place, &rebuilt).unwrap());
}
